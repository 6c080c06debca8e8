# Vector index: a quantized scan with error bounds

## Problem

A search ranks one tenant's vectors, which are spread over all shards, under a filter, with mean recall@10 ≥ 0.95 on
any data and without tuning. A write must be searchable at once, and every replica must build the same bytes. Tenant
sizes follow Zipf(1), so the typical search sees a few thousand rows in dozens to a thousand pieces.

## Options

These are prototype measurements on a 2.8 GHz Zen 5: one thread, 13.3M rows of 64 dimensions in one tenant.

| Design | ms per search (recall), `helpdesk` | Uniform vectors | Bytes per row | µs per insert |
|---|---|---|---|---|
| HNSW, M = 16, 17 shards | 52 (0.949) | 73 (0.949) | 140 | 405 |
| HNSW, M = 32 | 20 (0.946) | | 270 | 620 |
| Scan of f32 | 108 | 145 | 0 | |
| Scan of int8 | 28 (0.999) | 36 (0.999) | 64 | 0.5 |
| Scan of 4-bit codes | 19 (0.997) | 14 (0.998) | 96 | 0.7 |
| Scan of 2-bit codes | 7.3 (0.993) | 10.5 (0.991) | 80 | 0.6 |
| Scan of 1-bit codes | 5.3 (0.991) | 7.3 (0.990) | 72 | 0.5 |
| IVF, 1,024 lists per shard | 2.2 (0.958) | 4.2 (0.954) | 84 | 1.2 |
| The same, each row in two lists | 1.8 (0.958) | 3.3 (0.953) | 168 | 2.2 |
| 4,096 lists shared by a node's shards | 0.90 (0.956) | 1.5 (0.949) | 168 | 5.4 |

With 9,000 tenants, 2-bit codes took 725 µs with one threshold per shard, 198 µs with one per node, and 151 µs when the
node returned only 6 hits. HNSW over 460k MiniLM embeddings took 0.42 ms as one graph and 6.2 ms as 512.

IVF was fastest for one huge tenant, but nothing in the index can tell how many lists to probe. Calibration with
documents as queries predicted recall 0.96 and delivered 0.83. An analytic bound for skipping lists also gave 0.83 on
`helpdesk`. Only calibration on live queries worked, which is state outside the log.

## Decision

The index is a scan at three precisions: codes, int8 "byte rows", and the vectors as written. After a fixed
pseudo-random rotation the error of each precision has a known standard deviation σ, and a row goes on to the next
precision while its upper bound reaches the threshold. [vector-scan.md](vector-scan.md) has the speed work. Large tenants
first got bit planes ([vector-planes.md](vector-planes.md)), and then IVF ([vector-lists.md](vector-lists.md)).

## What recall needed

**A center, but only where it pays.** The error is proportional to the norms of the query and the row, so a common
mean drowns the differences. The writer subtracts the mean of each tenant's rows within a group of 1,024, and a search
subtracts it from the query too. With a mean 30 times the deviation, a search of 15,000 rows for 10 hits reads 227 byte
rows and 14 vectors; without the center it reads all 15,000 of both. A center costs a requantized query and one norm per
row, so it is used only if it holds 15% of the squared norm. Fewer than 32 vectors never get one, and skip the codes if
they would need it.

**A quantizer step for each row.** With one step for all rows, a code is about 4% too long or too short along its own
row. Rows of a tight cluster share their code, so for about one cluster in 40 every query near it would underestimate
all its rows by more than the margin. The worst of 60 such data sets had recall 0.69. The usual remedy stores a
correction factor per row, which adds 2 to 4 bytes to a 16-byte scan. Instead the encoder bisects the step until the
code has the right length. The worst data set then passes the test's limit of 0.97, and the scan reads nothing more.

**No codes up to 16 dimensions.** There are too few directions for errors to average out, and the vector is no larger
than a byte row.

**A rotation that mixes any length.** The first version ran three Walsh-Hadamard rounds on a power-of-two window, with a
butterfly between the halves after each. A basis vector of length 192 came out with kurtosis 10.9, where a normal
distribution has 3. Six rounds still left 5.03 at length 4,032, because a spike that stays outside the window loses only
√2 per round. Transforming the prefix and the suffix before each butterfly fixed both at the same cost.

**Extreme magnitudes.** Any finite `f32` is valid input, and bounds are `f32`. Rows or queries with a norm above 10^15
are scored exactly, and the margins include rounding and underflow terms.

## The margin

A margin of 2σ misses 2.3% of the best rows in the worst case, where all of them sit at the threshold. On `helpdesk` it
gave recall 0.999, which is wasted work, but a smaller constant fails the worst case: 1.25σ would miss 10.6%. Under
cosine without a center the margin therefore follows the query. It shrinks with the similarity, since a code's error is
nearly orthogonal to its row, and by the distance between the k-th and the k/2-th score, down to 1.4σ.

| `helpdesk`, 1M documents, k = 50 | Byte rows | µs, interleaved | Recall@50 | Recall@10 |
|---|---|---|---|---|
| 2σ | 789 | 73.3 | 0.999 | 0.999 |
| Adaptive | 702 | 67.3 | 0.994 | 0.991 |

About 400 of those byte rows are memtable rows, which no margin changes.

## Merges

A merge encodes its rows again: 0.45 µs of CPU per row at 64 dimensions and 2.4 µs at 384, on a loaded machine. Copying
byte rows and codes would be possible only for partitions without a center, and would make a segment's bytes depend on
the history of its inputs. It was not built.
