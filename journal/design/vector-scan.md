# Vector scan: layout, stages and tuning

## Problem and roofline

[vector-index.md](vector-index.md) chose a quantized scan. The goals, with k = 50 at 64 dimensions, were 25 µs for a
`helpdesk` search of 1M documents, 400 µs for one tenant of 1M rows, and on a node of 13.3M rows with k = 8, 100 µs for
`helpdesk` and 1 ms for one tenant.

All figures come from a 32-core Zen 5 virtual machine at 3.0 GHz that ran compilers at the same time, at load averages of
6 to 100. The same binary varied by a factor of 2 between passes. "Interleaved" figures switch the variant between
queries within one process, which cancels that noise. "Fastest" figures are the mean of each query's best time.

| Hardware limit, one core | Measured |
|---|---|
| Sequential read | 17–19 GB/s (31 GB/s in the prototypes' measurement) |
| Random cache line, prefetched, 4 KiB heap pages | 33 ns |
| The same, huge heap pages | 13 ns |
| The same, a mapped file written in 1 MiB / 2 MiB pieces | 11–13 / 8–9 ns |
| `vpdpbusd` on 512 bits | 0.21 ns |

A `helpdesk` search reads 11,400 codes (10 µs), 700 byte rows (9 µs at 13 ns), 51 vectors (2 µs) and the first line of
48 sources, so its roofline here is about 23 µs. One tenant of 1M rows has 16 MB of codes: 0.9 ms, or 0.5 ms at 31 GB/s.
The other goals are below the roofline of any scan and need IVF. A file written in aligned 2 MiB pieces is mapped with
huge pages without `madvise`.

## Layout

The prototypes used byte-shuffle lookup tables over blocks of 64 rows, with 8-bit scores. That assumes unit vectors, and
a source of 3 rows costs 1 KiB. The product uses blocks of 16 rows with 4 bytes per row in each cache line. A mask and a
4-byte dot product instruction then process 64 components, the result is an exact 32-bit integer, and one formula with
the row's norm covers all three metrics. It needs 2.4 instructions per row instead of 1.75, which memory hides on
AVX-512. On AVX2 it needs about 6.5, and a large scan takes twice as long as on AVX-512.

## Stages

Adding a source only records its runs of blocks, so the scan prefetches across sources. The scan collects upper bounds
and never waits for a byte row. When the candidates have multiplied, the best 1.25 k are refined to raise the threshold;
the others wait for the final threshold. Order statistics come from a vectorized bisection instead of a heap.

## Changes, each alone

| Change | Case | Before | After |
|---|---|---|---|
| Score 64 blocks, then append (with the same split in the byte stage) | 20k rows in cache, fastest, three alternations | 35.3, 34.7, 33.9 µs | 30.7, 32.3, 31.0 µs |
| The same | `helpdesk`, from memory, two alternations | 45.7, 58.9 µs | 47.1, 60.2 µs |
| Prefetch distance 1.5 / 3 / 6 KiB | 1M rows, interleaved | 1,747 / 1,569 µs | 1,461 µs |
| Codes for complete blocks of memtables | 1M rows, 4% in memtables; its time was not measured alone | 42,800 byte rows | 4,400 byte rows |
| 1-bit codes where a sample favors them | 19k MiniLM embeddings, interleaved | 195 µs | 154 µs |
| Runs of up to 4 rows skip the codes | `helpdesk`, 12 / 512 shards, interleaved | 85.4 / 260 µs | 81.9 / 261 µs |
| Rejected: scanning the codes of every run | the same | 85.4 / 260 µs | 87.1 / 280 µs |
| Prefetch each source's fields and verification bits | `node_benchmark`, 512 shards, means of four interleaved rounds | 343, 308, 298, 381 µs | 333, 306, 290, 377 µs |

**Many tiny sources.** The guess was that misses on each source's fields were a large share, but prefetching them gains
1–3%. The profile has most of the time on the prefetch of a source's first code or byte row, which points to page walks.

**Loop structure.** Profiles showed the single-pass kernel ([experiments/vector-single-pass-scan](../../experiments/vector-single-pass-scan))
waiting on its data-dependent store addresses. The guess was that the hypervisor disables speculative store bypass. A
microbenchmark refuted it: the dependency chain of each iteration was simply too long for the scheduler. Splitting the
loops gains 10% in cache and nothing from memory, and lets three instruction sets share them.

**Auto-vectorization.** LLVM vectorized the rotation across its 16-lane chunks, with gathers. A `black_box` in the loop
makes it vectorize within each chunk, which about halved the encoder's share of the profile.

**1-bit codes gain less than their size suggests.** They halve the traffic, but their error is twice as large. At 64
dimensions, 1M rows and k = 50, forcing them let 21,000 rows pass instead of 1,600 and took 2,264 µs instead of 1,557.
With k = 8 it was 1,786 against 1,582. The first guess priced a random read at 600 sequential bytes; those runs implied
more than twice that, so the price is now 1,400. They pay for real embeddings, whose neighbors stand out, and should for
tenants of millions of rows, where no interleaved comparison was run. Three further findings:

- The best 1.25 k by 1-bit estimate give a poor threshold: a search refined 26,000 rows. The final pruning now repeats
  with three times as many candidates each round.
- The dot product kernel costs the same for 1 bit as for 2, so it was compute-bound at 0.7 ns per row. On AVX-512 the
  query is rounded to ±7 and `vpermb` looks up 4 dimensions at a time: 14 instructions per block instead of 40. Its
  gain was not measured alone.
- The choice must not depend on the instruction set, or results would. AVX2 therefore takes 1-bit codes where they gain it little.

## Result

`helpdesk` takes 37–40 µs at best against a roofline of
23. The codes of one tenant of 1M rows are at the bandwidth limit, which led to [vector-planes.md](vector-planes.md).
The goals for a full node are missed.

## Untried

- IVF for tenants above a million rows, calibrated on live queries. Nothing else reaches 1 ms at 13.3M rows.
- One scan for several concurrent queries of the same tenant (1.5× in the prototypes), or one query on several cores.
- With 512 shards, time goes to page walks: about one for each source, in files too small for huge pages.
- A lookup-table layout for AVX2, and `sdot` on Arm.
- The adaptive margin for centered partitions and the other metrics, where each row has its own σ.
- A prefix of the 1-bit codes at 768 dimensions and more (1.9× for 256 of 384 bits in the prototypes).
