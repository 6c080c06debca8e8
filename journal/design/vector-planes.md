# Vector planes: reading only the bits that the query needs

[vector-lists.md](vector-lists.md) has since replaced the planes, whose code is in
[experiments/vector-planes](../../experiments/vector-planes).

## Problem

The scan of a large tenant ran at the memory bandwidth with AVX-512 (734 µs for 1M rows, 10.5 ms for 13.3M), and was
compute-bound with AVX2. Only fewer bytes or fewer instructions per row could help. Recall had to keep its margin, and
the disk had no room for more bytes per row.

All figures come from a Zen 5 virtual machine at load averages of 90 to 160, and are means of each query's best time.
"Interleaved" figures switch the variant within one process and use huge pages. The others come from two binaries that ran
at the same time on 4 KiB pages, where one binary varies by a factor of up to 1.8.

## Options

| Option | Expected gain | Why it lost or won |
|---|---|---|
| IVF in each segment, stopping when lists no longer contribute | At most 2.4× | Not built. The prototypes took 2.2 ms against 5.3 with lists per shard, a known probe count and recall 0.958. Smaller segments and a safe stopping rule would lose part of that, and it needs a row permutation on disk and a gather of every mask |
| A lookup-table layout for AVX2 | Up to 2× on AVX2 only | Not built. It reads as many bytes |
| **Bit planes selected by the query** | 2× to 3× fewer bytes | No training, the row order and masks stay, and the error bound remains |

A rotated query is normally distributed, so its largest components hold most of its norm. This is the computed share of
a score's variance that the bits explain, at 64 dimensions:

| Bits per row | The same bits for every query | Selected by the query |
|---|---|---|
| 32 | | 0.66 |
| 64 | 0.64 (1-bit codes) | 0.82 |
| 128 | 0.88 (2-bit codes) | 0.88 |

## Design

A tenant with at least 4,096 uncentered unit vectors in a segment stores its 2-bit codes transposed, as 2 planes per
dimension, in place of both codes. That is 16 instead of 24 bytes per row, plus padding to whole tiles of 1,024 rows.
Carry-save adders sum the selected planes with small integer weights. They are portable code for every instruction set.

**The bound is computed for the actual query.** A linear model would be biased, because dropping small components and
taking signs are both nonlinear: it overestimates the sum of a row equal to the query by 14%. The search instead computes
the mean and variance of the sum of a row at the threshold similarity from each dimension's normal distribution. A cost
model chooses the number of planes, and affects only speed.

## Gain of the planes alone

| Case | Method | Codes, µs | Planes, µs |
|---|---|---|---|
| One tenant, 13.3M rows, k = 8 | Interleaved, before the last change below | 11,223 | 6,186 |
| `helpdesk`, 13.3M rows, k = 8 | The same | 211 | 175 |
| One tenant, 500k rows, 384 dimensions | The same | 2,504 | 1,899–2,219 |
| One tenant, 1M rows, k = 50 | Three pairs | 717, 940, 1,033 | 663, 846, 1,162 |
| The same with AVX2 | Three pairs | 1,424, 1,532, 1,868 | 722, 846, 993 |
| `helpdesk`, 1M rows in 12 segments | Three pairs | 34, 37, 56 | 30, 34, 37 |
| The same with AVX2 | Three pairs | 44, 48, 80 | 38, 41, 46 |
| 19k MiniLM embeddings in random order, k = 10 | Three pairs | 33, 33, 34 | 42, 43, 45 |

With AVX-512 the planes gain nothing measurable at 1M rows and k = 50: twice as many rows pass, and each costs a random
read. They lose 30% on the small MiniLM set, whose codes fit in the cache and where the cost model, which assumes
isotropic rows, does not know that neighbors stand out.

| Recall@10 of 500 queries, 200k rows, 30% of them filtered | Codes | Planes |
|---|---|---|
| Isotropic | 0.989 | 0.990 |
| 1,000 overlapping clusters | 0.988 | 0.996 |
| 1,000 tight clusters, distant queries | 0.993 | 0.992 |
| 30 tight clusters, queries at similarity 0.8 / 0.95 | 0.982 / 0.992 | 0.993 / 1.000 |
| Rank 8 | 0.996 | 1.000 |
| Rank 4, nearly unrelated queries | 0.981 | 0.983 |
| 19k MiniLM embeddings, 1,200 real queries | 0.993 | 0.997 |

A cluster of 3 nodes with one tenant of 200k documents, under writes, had vector recall@10 0.994 in 52 sampled searches.

## Tuning and wrong guesses

The first version was 20% slower than the codes. Each row below is one change to a search of 1M rows with k = 50.

| Change | Before, µs | After, µs |
|---|---|---|
| Price of a passing row 700 → 2,000 bytes (8,900 → 4,800 byte rows), interleaved | 753 | 695 |
| Weight step 0.4 → 0.25, interleaved | 695 | 669 |
| Rejected: weights that are powers of two, for fewer adders (5,900 → 8,100 byte rows) | 668 | 697 |
| Rejected: prefetching 16 tiles of one plane at a time into the L2 cache | 761 | 832 |
| The first 192 tiles keep their sums as digits until there is a threshold: `helpdesk`, relative to codes in the same pair | 1.18× | 1.01× |

- The price is 1,500 bytes: 2,000 was best at 13.3M rows, where the interleaved figures use it, and 1,000 was best with
  AVX2 and at 384 dimensions. On 4 KiB pages the final code takes 8,219 µs for one tenant of 13.3M rows.
- The guess that 64 streams of 128-byte pieces would waste bandwidth was mostly wrong. A microbenchmark read them at 2.6
  to 3.1 ns per line, and one stream at 2.1 to 4.1.
- Profiles still show 40% of the kernel waiting on loads. Thirteen prefetch orders and distances found nothing better than
  one or two tiles ahead.

## Untried

- Planes for centered partitions, `dot` and `l2`, whose per-row norms do not fit one integer comparison. Real embeddings
  of one topic usually get a center, so they keep their codes. One row without a vector also keeps a tenant on codes.
- Choosing the planes again from the observed pass rate, which should favor real embeddings.
- The minimum sum stops rising at similarity 0.8. On the rank-8 data 3,700 rows pass instead of 1,000.
- IVF remains the only known way to 1 ms at 13.3M rows.
