# Hits of an approximate search can move between `offset` pages

**Found by** a model that reviewed the manual's caveats, and wrote none of the code. A test with 40,000 vectors showed it across a merge.

## Fixed: pages of a vector search moved without a merge

A model found this while it measured the options below.

**Cause.** A search with only a vector ranked `offset` + `limit` neighbors, so a later page searched harder, found a neighbor that the first had
missed, and repeated that page's last hit. It also did not reuse the first page's replicas.

**Fix.** It uses the fixed series of windows and the recorded replicas, as a hybrid search does.

**Test.** `tests/test_offset_pages.py`.

**Cost.** Such a search ranks 50 neighbors instead of 10; the table has the times. A page with an `offset` asks all nodes for the
record, and one past the first window searches again.

## Open: a merge or a node's failure between two pages

Each option was tried through the API, with 300 queries of 64 dimensions. The counts are the queries whose second page repeated a hit of the first.
The times are the nodes' CPU time per search, in three alternating runs of a release build on a busy machine.

| Option | 200,000 clustered vectors, 1 node | 40,000 uniform, 1 node | 100,000 clustered, 5 nodes |
|---|---|---|---|
| Rank `offset` + `limit` | 0; 0.34 to 0.49 ms | 1; 0.34 to 0.38 ms | 3; 1.4 to 1.8 ms |
| Rank 50 for both pages, as now | 0; 0.37 to 0.44 ms | 0; 0.33 to 0.39 ms | 0; 1.5 to 1.7 ms |
| Only the second page exact | 0 | 2 | 6 |
| Both pages exact | 0; 18 to 20 ms | 0; 2.2 to 2.6 ms | 0; 6.5 to 10 ms |

An exact second page passes the test below, but repeats more hits than before.

No change of the later pages alone can fix it. If one client reads the first page before a merge and another gets a different one after it, their
requests for the second page are identical, and no one answer continues both. So every first page must be independent of the segments, in one of two ways:

- It is exact. That takes about 45 times the CPU at 200,000 vectors, grows with the tenant, and is what `"exact": true` offers.
- The cluster remembers it until the next write. To outlive a node, each search would have to be replicated before its response, and a bounded memory still forgets.

The cursor is that record, kept by the client.

**Test.** The expected failure `test_offset_page_keeps_its_hits_across_a_merge`.

**Independent test.** A model that wrote none of the fix read eight pages each of 78 vector searches through three nodes, with groups, boosts, filters
and a shared tenant. None repeated a hit, against 50 before. Under writes, a page at `offset` 900 took 11 ms instead of 5.

What stayed open is now part of the [fault model](../../docs/guarantees.md#cases-that-cannot-be-detected), and has no expected failure.
