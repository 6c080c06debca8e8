# Phrases, prefixes, typing errors, weights, sorting and facets

## Problem

These options must give the same answer for every shard count, and must not slow the plain search, whose pruning is tuned
for ORed terms. They also combine freely, so each special case in the pruning would multiply.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where they run | Inside MaxScore; or in a separate exhaustive evaluator | Separate. On prototypes, exhaustive term-at-a-time took 88 µs against 76 µs for MaxScore on `helpdesk` (4M documents, 17 segments), and totals and facets need every match anyway. It is the wrong choice for one very large tenant, and [keyword-engine.md](keyword-engine.md) replaces it |
| How a prefix or fuzzy word scores | Expand to the N best terms per shard, which makes results depend on the shards; agree on the terms in an extra round trip; or treat all matching terms as one term | One term, plus the exact term. The coordinator's sums of statistics and its exactness bound apply unchanged, and nothing is cut off |
| Weighted frequencies | Floats in every candidate; or integers in units of 0.01 | Integers. Plain candidates keep their size |
| What a hybrid search counts | Every document, since each has some similarity; only keyword matches, which can be fewer than the hits; or keyword matches and the vector window | The last. A node cannot know the global window, so it sends the facet values and sort key of each vector candidate that is no keyword match |
| Facet counts | Each node's top values, which is approximate; or all values up to a limit | All values, and an error past the limit |
| `search_after` | The values as JSON; or an opaque cursor | A cursor. JavaScript rounds 64-bit integers, and a timestamp sorts by an instant that has many spellings |
| Deletion by query | One log entry that each replica expands; or keys that the coordinator expands | Keys with `if_version`. An unexpanded entry would conflict with the validation of every hit of its shard. The price is that it is not atomic |
| Resolving an alias | From the node's own catalog; or after a read index | After a read index. Otherwise a lagging node would acknowledge writes to the old collection after the move |

A memtable stores neither positions nor the text of terms. Phrases analyze its candidate rows again, and prefixes build a
sorted set of a tenant's terms at first use. Writes pay for neither.

A checkpoint does not wait for background builds, so one at the purge entry can still name the old segments. A purge
therefore commits a second entry after every node has finished its rewrites, and only then truncates the logs.

## Tuning

A closed-loop client on 1M `helpdesk` documents, 12 shards, 8 cores, 8 searches in flight. The
machine's load average was near 100 and most variants ran once, so only ratios of about 2 or more mean much.

| Fuzzy search (no link-time optimization) | Searches/s | p50 ms | p99 ms |
|---|---|---|---|
| Edit distance on every term with the same first character, sharing table rows | 250, 243 | 29, 30 | 62, 62 |
| A test of length and character set on each term's bytes first, and a small tenant's own dictionary (`experiments/fuzzy-byte-test`) | 497, 530 | 9.6, 9.1 | 61, 64 |
| Instead of both, that test on a cached 32-bit signature per term | 527, 581 | 14, 12 | 36, 31 |
| **Signatures and the small tenant's own dictionary** | 730 | 7.3 | 42 |

Sharing table rows was expected to skip most terms. With two edits it cannot rule out a term before its fourth character,
where few terms still agree.

| Change | Before | After |
|---|---|---|
| Order by id: a sort key is never empty | 865/s, p99 53 ms | 2,482/s, p99 13 ms |
| Field weights: read fields only for rows that reach the cutoff at the highest weight | 2,109/s, p99 24 ms (94 ms at 4M) | 2,682 and 3,781/s, p99 11 ms |

The first was a surprise: comparing two empty keys put `memcmp` near the top of the profile. The likely cause is a
masked vector load from the dangling pointer of an empty `Vec`.

### Second round

The same corpus. CPU time is that of all nodes, from two alternating runs at a load average near 90.

| Change | Before | After |
|---|---|---|
| Fuzzy: a length difference also uses up the signature test's edits, the test is vectorized, verdicts are shared between segments, and probes are prefetched. These were measured only together | 5,530, 5,412 µs; p99 49, 40 ms | 2,727, 2,812 µs; p99 19, 18 ms |
| Prefix: the same probes, and a binary search over each vocabulary block's first 8 bytes | 1,445, 1,310 µs | 1,152, 1,162 µs |
| Facets: concurrent linearizable searches share a round of read indexes | 1,652, 1,592 µs | 1,645, 1,780 µs |

Sharing read indexes gained nothing with 8 searches in flight over three nodes, where few searches overlap. It is kept
because it bounds the calls to leaders by the round-trip time instead of the search rate; that gain alone is unmeasured.

Skipping the rows that only frequent words match arrived together with changes to the posting lists and the request path.
Together they took prefix searches from 10,900 to 16,100/s and fuzzy ones from 2,800 to 4,800/s. Fuzzy search remains the
slowest option, because each segment repeats the scan of nearly the same vocabulary.

Every page of a scroll read all ids of its tenant, so an export was quadratic: 400,000 documents left at 21,000/s in pages
of 1,000. A segment now sorts a tenant's ids at the second page and keeps the order, and such a tenant left at 41,700/s
(in another collection, on half the cores). Storing the order in the file would
spare that sort, but would cost every build and 4 bytes per document of all tenants.
