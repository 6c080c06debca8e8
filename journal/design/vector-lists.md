# Vector lists: IVF with a stopping rule and audits

[vector-calibration.md](vector-calibration.md) has since replaced the stopping rule and the audits.

## Problem and roofline

The scan of a large tenant read 8 bytes of every row ([vector-planes.md](vector-planes.md)) and was bound by memory: one
core of the target machines reads 8 to 11 GB/s. A full node needs 10 ms for one tenant at that rate, against a goal of 2 ms
for both rankings. Only reading fewer rows helps. IVF had not been built because nothing could tell how many lists to probe.

At 64 dimensions the data limits any IVF. A `helpdesk` query has 2 to 5 words, so its neighbors are mostly chance
similarities of about 0.5, and lie in many clusters. These shares of the rows must be scanned for recall@10 0.97, even with
the best fixed probe count (NumPy, 200 to 2,000 queries):

| Rows × segments, rows per list | Order by centroid score | By centroid score and radius |
|---|---|---|
| 83,000 × 12, 256 | 0.40 | 0.29 |
| 83,000 × 12, 96 | 0.31 | 0.19–0.22 |
| 780,000 × 1, 380 | 0.29 | 0.12 |
| 780,000 × 1, 190 | | 0.09 |
| 8,000 × 12, 128 | 0.56 | 0.48 |
| Uniform vectors, 83,000 × 12, 256 | 0.50 | 0.50 |

The gain therefore comes from the segment's size, and is small below 50,000 rows of a tenant in a segment.

## Design

Each tenant with 4,096 vectors in a segment is clustered by three iterations of mini-batch k-means. Centroids have 4 bits
per dimension, so their products are integers. A row is stored as the signs of its offset from its centroid, which one
byte shuffle scores on every instruction set. The row order of the segment stays, because the merge of postings relies on
it; a list stores row numbers, and a mask is tested only for rows that pass.

| Option | Result |
|---|---|
| 5 iterations of 48 samples instead of 3 of 24 | 4% fewer rows for 3 times the training |
| Spherical k-means | 9% more rows |
| Splitting lists by norm or by 2-means down to 64 or 128 rows | Fewer rows, but the same bytes with the centroids. Only oversized clusters are split |
| 176, 256 or 400 rows per list instead of 112 | 4, 9 and 19% slower, interleaved |
| Spill | Not built. The prototypes gained 20% for twice the bytes |
| Lists shared by a node's shards | Not built. They would halve the share again, but are derived state across Raft groups |

## When to stop

**An analytic bound was worse than a constant.** It stops when a normal model expects few hits in the remaining lists, and
needed 0.44 of the rows where a fixed share needed 0.29. It stops early exactly when the threshold is high, and those
queries have outliers.

**The depths of a search's own hits predict the rest.** A list's depth is Φ⁻¹ of the share of lists with a higher priority.
The depths of hits have a deviation near 0.9 on most data, and only their mean varies. The table has the share of lists
and recall@10 of the rule "mean + 1.7", replayed on 1,000 full scans, and the fixed share that gives 0.975:

| Data | Share | Recall | Best fixed share |
|---|---|---|---|
| `single-tenant`, 1M rows in 12 segments | 0.25 | 0.984 | 0.24 |
| The same, 780,000 rows per segment | 0.16 | 0.985 | 0.16 |
| The same, 768 dimensions | 0.39 | 0.973 | 0.54 |
| Uniform | 0.46 | 0.975 | 0.46 |
| 74,723 MiniLM embeddings in 1 / 12 segments | 0.16 / 0.30 | 0.998 | 0.05 / 0.12 |
| 1,000 well separated clusters | 0.06 | 1.000 | 0.001 |

Rules with a soft maximum or a slope were no better at equal recall. Easy data is scanned 3 times and more too deeply.
Small uniform sets then measured 0.93 to 0.965, because misses of the signs add to those of the lists. The depth now grows
faster beyond a third of the lists, where it is cheap.

**The rule fails on hashed TF-IDF vectors of real text: 0.88.** Some hits share the topic and lie in the first lists, and
the others share one rare word and lie anywhere. Ten hits cannot reveal those. Rules that use how far the hits exceed their
lists' priorities reached only 0.93, and cost other data up to 3 times the rows.

**Audits fix it.** At first 64 searches of a tenant's largest segment, one at a time, and then one in 512, go on to scan
every list. An
integral controller raises the depth until 1 of 36 best rows is missed. It never goes below the rule, and an audit's hits
are used only if they correct two misses, so on other data a repeated query nearly always gives the same hits. The price is
state outside the log: on hard data, replicas may miss different neighbors. Calibration at build time would be stateless,
but sees only documents as queries.

## Speed: each change alone

Most figures come from a Zen 5 machine at load averages of 50 to 150, where one binary varied by a factor of 1.8.

| Change | Case | Before | After |
|---|---|---|---|
| The first version, against planes | 1M rows, k = 50, µs | 552 | 477 |
| Inline the float arithmetic, append in a second loop | 100,000 rows, AVX2, relative to planes in the same minute | 1.83× | 1.42× |
| A second bit for lists near the threshold, interleaved | 1M / 100,000 rows, k = 50, µs | 501 / 159 | 420 / 130 |
| The same on an idle Zen 3, fastest of three runs | 1M rows, k = 50 / 1.3M rows, k = 8, µs | 687 / 659 | 657 / 643 |
| One scale for both bits | Bytes per row of a 2-bit scan; time not measured alone | 20 | 18 |
| Rejected: prefetch distances of 3 to 16 KiB, into L2, or spread over the scan | 1M rows, interleaved, µs | 587 | 577–619 |
| Rejected: follow only the node's expected share of the hits | Rows, k = 31 of 50 | 285,600 | 280,500 |

## Result against the planes

Both versions alternated three times on a Zen 3 machine that ran up to 11 cases at once. Each figure is a run's median pass, in µs.

| Case | Planes | Lists |
|---|---|---|
| One tenant, 13.3M rows, k = 8 | 10,311, 9,711, 9,926 | 4,101, 3,882, 3,829 |
| `helpdesk`, 13.3M rows, k = 8 | 339, 320, 289 | 252, 255, 237 |
| One tenant, 1M rows, k = 50 | 1,296, 1,414, 879 | 1,048, 1,157, 868 |
| The same, k = 1 | 564, 626, 599 | 825, 676, 641 |
| The same, k = 1,000 | 2,447, 2,956, 2,383 | 1,891, 1,741, 1,934 |
| The same, a filter of 0.1% | 235, 215, 199 | 87, 39, 47 |
| `helpdesk`, 1M rows | 59, 73, 49 | 70, 63, 69 |
| `helpdesk`, 768 dimensions, 500k rows | 221, 230, 233 | 242, 248, 244 |

Lists are 2.5 times faster at 780,000 rows per segment, within the noise at 83,000, and up to a fifth slower for small k or
small segments. They also have 1 to 2 points less recall, and take 8 bytes more per row. They stay because full nodes
matter most, and because they serve `dot`, `l2` and centered data, which planes did not.

The budgets were missed: one tenant of 13.3M rows read 16 to 27 MB, which is 1.5 to 2.4 ms at 11 GB/s, and took 3.8 to 4.1 ms. A random read
cost about 90 ns on 4 KiB pages and 13 ns on huge pages. Recall@10 was 0.975 to 0.997 on the synthetic workloads, 0.996 on MiniLM embeddings
and 0.982 on hashed TF-IDF, counting the searches before the audits had raised the depth.

## Wrong guesses

- Reading a third of the bytes was expected to take a third of the time. A list is 18 to 32 cache lines, with about six
  unpredictable branches, and a core reads such pieces at 2 to 4 ns per row. Planes took 0.7 to 1.4 ns for each of four
  times as many rows.
- `array::from_fn` is not always inlined into a `target_feature` function. The kernel called a baseline x86 copy for every block.
- Two bits for a list were computed to gain nothing. They gained 16% on the busy machine, where a random read is slower.
- Rows of a tight cluster share the quantization error of their centroid. A margin in units of the code's own error was too
  small for 2 bits, and one of 20 such data sets had recall 0.82. The margin for it is now absolute.

## Untried

- Lists shared by a node's shards, and planes again for tenants with 4,096 to 30,000 rows in a segment.
- Letting audits lower the depth, which would be 3 times faster on real embeddings.
- One scan for concurrent queries of a tenant, and one search on several cores.
