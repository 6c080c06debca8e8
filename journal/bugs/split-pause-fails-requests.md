# Requests failed during the pause of a split

**Found by** a model that tested splits, and wrote none of the code.

**How it showed.** A split of 1.1M documents at 600 searches/s got 728 requests refused. During a bulk load, no request finished for 17 s.

**Cause.** Both children indexed the parent's memtables again and hashed every id while all requests waited. Those kept their admission permits.

**Fix.** [That work now precedes the fence](../design/split-admission.md#the-pause), and waiting requests release their permits.

**Second fix.** With the benchmark's documents, the failures lasted far longer than with [the small ones of the first measurements](../design/split-admission.md#measurements). A profile showed two causes:

- Each child loaded the shared files into the block cache again, so a node grew from 1.3 to 3.7 GB, and spent 40% of its CPU time on zeroing pages. A file with several links is now opened once for all its shards, and closed after the last.
- Both children lead on the parent's leader, and their cold followers took no searches for 1.2 s. A child is now warm if its parent was.

The runs below split one shard of 1M documents with 64 dimensions, at 5,800 searches/s and 1,400 writes/s, on three nodes with one core each. Before the split, the nodes used 2.0 to 2.3 of their 3 cores. Compilers and other tests shared the machine, so the runs vary widely.

| Build | Failed requests of about 250,000 | Memory of the three nodes |
|---|---|---|
| Before | About 80,000 in each of two runs, and 104,774 | 10.4 to 10.6 GiB |
| With the shared files | About 8,600, 12,000 and 9,300 | |
| Also with warm children | About 11,500 and 2,800; in a later build 19,679 and 12,644 | 4.5 GiB |

Four of the rounded figures count only the 5 s after the split. The shared files account for the measured gain. These runs cannot show one from the warm children.

**Open.** Requests still fail for 1 to 4 s, and in the two last runs at a lower rate for up to 22 s, while the rewrites take the spare CPU time. If the cut divides a tenant, its vector searches also scan the same blocks in both children until these have rewritten their files.

**Tests.** `split_during_a_bulk_load_leaves_the_children_few_memtables`, `requests_that_wait_for_a_split_get_no_other_request_refused` and `cached_routing_keys_give_a_child_the_same_documents`. `every_founder_of_a_child_takes_searches_at_once` failed before the second fix, and `children_load_no_block_that_their_parent_has_cached` was written with it. `child_begins_without_the_rows_of_its_sibling` is an expected failure.
`closing_the_files_of_one_index_leaves_them_readable_for_another` now expects the parent's reads to fail only once the child is gone. A model that wrote none of the fix checked that, and found no fault in splits beside damage, purges, exports and drops.

**Cost.** Between `Begin` and the fence, bulk writes to the shard wait for each build.

**Failed attempts.** Letting the children's followers take searches before their caches are filled: 96 searches failed in one run, and 103 in one without it.
