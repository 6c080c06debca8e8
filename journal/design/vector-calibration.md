# Calibrated blocks instead of audits

## Problem

The lists of [vector-lists.md](vector-lists.md) took 55 to 60% of all CPU time on 90 machines. Their audits also made a
search depend on earlier ones: 10 to 29 of 300 repeated searches changed their hits.

## Design

Each list is sorted by distance from its centroid's axis and cut into blocks of 32 rows, each with its own gain and radius. A
search ranks blocks, not lists, and scans a fixed share of them without a threshold or a data-dependent branch. The build
measures that share with test queries and stores it in the segment, so replicas store and compare the same bytes. A node
searches for its expected part of the ranking: 1.7 of 50 hits on 30 nodes.

A prototype compared the options on a node with every 30th of 400M documents. "Share" is the part of the largest tenant's rows
that must be scanned for recall 0.965.

| Option, alone | Result |
|---|---|
| A priority per block instead of per list | Share 7.0% → 4.9%. By centroid score alone: 21% |
| Search for the node's expected hits instead of its own best 8 | Time ÷ 1.23 |
| Prefetch 8 KiB ahead; huge pages | Time ÷ 1.90; ÷ 1.96 |
| Rejected: stop at a threshold, even the true one | Share 6.1% |
| Rejected: spill each row into a second list | Share 5.2%, for twice the bytes |
| Rejected: HNSW with M = 32 | 5 ms for recall 0.94, and 260 B per row |
| Rejected: calibrate with the rows as the only queries | Recall 0.63 to 0.85 on four sets |

## The calibration failed twice

Its first queries were the rows' offsets from their centroids, with the query's own cluster excluded. Those had reached 0.957 or
more on every set of the prototype, but those sets had also guided the choice.

**A query inside a large, tight cluster had recall 0.67.** No offset has its best row there. A search now samples its unscanned
blocks and scans more while a normal model expects hits in them.

**Nine new sets found the second failure.** `vector_bench --recall-table` ran each under 3 metrics, 7 filters and 5 combinations of
window and node count, with 200 queries and 4 segments. The table has the lowest recall@10 of those 35 cells after the fixes below, and
before them where they mattered. A cell for 30 nodes has an error of about 0.01.

| Data | Rows × dimensions | `cosine` | `dot` | `l2` |
|---|---|---|---|---|
| MiniLM embeddings of sentences; half of the queries are two words | 50,000 × 384 | 0.991 | 0.994 | 0.996 |
| MiniLM embeddings of single tokens | 363,000 × 384 | 0.991 | 0.989 | 1.000 |
| Uniform directions | 150,000 × 384 | 0.990 | 0.990 | 0.976 |
| Power-law spectrum; the queries have another mean and spectrum | 600,000 × 64 | 0.990 | 0.990 | 0.991 |
| The same | 150,000 × 384 | 0.971 | 0.967 | 0.956 |
| Non-negative, low rank, heavy tails | 400,000 × 128 | 0.960 → 0.992 | 0.984 → 1.000 | 0.989 → 0.990 |
| Three levels of clusters | 200,000 × 256 | 0.996 | 1.000 | 1.000 |
| 3,000 clusters of Zipf sizes and varied radius, log-normal norms | 400,000 × 96 | 0.990 | 0.954 → 0.974 | **0.916** → 0.976 |
| The same | 100,000 × 768 | 0.976 → 0.990 | **0.781** → 0.989 | **0.848** → 1.000 |

With log-normal norms, k-means put up to 44% of a segment's rows into one cluster near the origin. Excluding the query's own
cluster then hid exactly the hard neighbors. For one segment under `dot`, the offsets asked for 6% of the blocks and the rows for 42%.

| Change, alone | Case | Before | After |
|---|---|---:|---:|
| The rows are a second set of queries, and the harder set counts | Zipf clusters, 768 dimensions, no filter, `dot` / `l2` | 0.801 / 0.855 | 0.977 / 0.995 |
| The share for the rows is not extrapolated below rank 1.5 | The same in one segment, `dot`, 30 nodes, no filter / half of the rows | 0.947 / 0.922 | 0.967 / 0.936 |
| It must hold the best row for 99.2% of the rows, because each is part of its own centroid | The same | 0.967 / 0.936 | 0.983 / 0.957 |
| A filter that avoids the best blocks also multiplies the share, by 1 / √(observed ÷ expected selectivity) | Zipf clusters, 96 dimensions, `l2`, the more distant half, 30 nodes | 0.924 | 0.958 |
| Rejected: the same without the root | The same | 0.958 | 0.958 |
| Rejected: twice the margin of the signs; of the low bits; a check that is 4 times stricter | The same | 0.924 | 0.929; 0.924; 0.929 |

A new draw of the hardest set under `dot`, with 600 queries and one segment, then gave at least 0.955. The stricter rule left the scanned rows of `helpdesk` and MiniLM
unchanged, because their offsets are the harder set.

The first guess for the filter case was the quantization margin. Scanning every block gave 1.000, which ruled it out: the
filter kept the rows of a high norm, whose blocks come last under `l2`, and the calibrated share did not grow with the rank.

## Speed

| Change, alone | Case | Before | After |
|---|---|---|---|
| Rounds of the refinement grow 30-fold instead of 10-fold | 1.37M / 100,000 rows, rounds per search | 2.61 / 2.85 | 2.28 / 2.43 |
| | The same, rows tested | 3,891 / 1,536 | 4,109 / 1,694 |
| Rejected: always two rounds, with a first one of 2 to 5 times the rows | 1.37M rows, 8-bit rows read | 308 | 429 to 569 |
| The calibration first tests whether a row is any query's best, without stores | 600,000 rows in one segment, build µs per row, alternately | 6.5, 5.5 | 4.0, 4.5 |
| | The same in 30 segments | 3.3, 2.3 | 1.8, 3.0 |

The times of the first three rows were within the noise of the shared machine, so the counts decided.

A bulk load of a full `helpdesk` node took 59 µs of CPU time per document, with all merges. One build of its vectors takes 2 to 3 µs
per row, of which a third is k-means and a quarter was the calibration, so it was left at that.

## Untried

- A weight of the radius in the priority that the build calibrates. Clustered data has hits at 10 to 30 standard deviations, not 4.
- Clustering directions instead of vectors under `dot`, which might avoid the cluster near the origin.
