# One quantized copy of a node's vectors

## Problem

With [calibrated blocks](vector-calibration.md), a request to a full `helpdesk` node (17 shards, 13.3M documents) still took 168 µs
for the vector ranking and 64 µs for the keywords. Both should take 200 µs. A small tenant pays cache misses for each of 17
segments. A large one has 17 sets of nearly the same centroids, where one set of 17 times as many would prune better.

## Options

| Option | Outcome |
|---|---|
| The [combined index](combined-index.md) for large shards too | Not built. It copies postings, columns and vectors, about 840 B per document, and applies every write twice |
| Node-level lists whose records point to the segments' 8-bit rows | Not built. It takes 20 B per row instead of 94, but each refined row then needs its segment's partition and center, and small tenants gain nothing |
| A follower that appends each write to a tail | Not built. It needs a history of every shard and row maps through merges. Recent rows are in few small sources, which the search visits for keywords anyway |
| A file in the block cache instead of memory | Not built. It would be evictable, but a node is at its target of 1,100 B on disk, and the file would need a directory that outlives its replicas |
| **A segment's vector section without the vectors, in memory** | Kept |

The copy concatenates a tenant's rows from the large segments, and is written and searched by the code for segments. A search
concatenates the views' masks. Segments are immutable, so the copy follows nothing and is right for views of any age. It
holds dead rows too, because an older view may need them. A segment is identified by its address, which a weak reference reserves
without keeping its file.

`CombinedIndex` owns it, so both kinds of derived state share one maintenance call, one search entry and one suspension.

## Results

`node_benchmark --documents 13300000 --shards 17 --collection-shards 512 --limit 9 --alternate` runs every other search without the
copy. Figures are mean µs of CPU time per request on one core of a Zen 5 virtual machine that ran other work, which moves all
of them by a third. The build is optimized, without LTO.

| `helpdesk`, writes since the load | Vector, without → with | Both rankings | p99 of both |
|---|---|---|---|
| None | 172 → 103 | 233 → 162 | 1,139 → 782 |
| 20,000 | 192 → 129 | 324 → 244 | 1,682 → 1,288 |
| 52,000 | 215 → 141 | 253 → 189 | 1,250 → 945 |
| 83,000 | 221 → 144 | 267 → 204 | 1,320 → 988 |
| 500,000, in 50 segments | 352 → 244 | 375 → 287 | 2,050 → 1,553 |

| `single-tenant`, writes since the load | Vector, without → with | Keywords | Both rankings |
|---|---|---|---|
| 20,000 | 5,159 → 4,548 | 2,167 | 7,317 → 6,582 |
| 41,000 | 4,370 → 3,851 | 2,368 | 5,800 → 5,338 |
| 63,000 | 4,020 → 3,491 | 2,102 | 6,501 → 5,942 |

`helpdesk` is at its target of 200 µs until writes accumulate. One tenant misses its 2 ms by a factor of three, and its keywords alone
take that long. Its vector ranking is bound by memory, and these runs shared the bandwidth with other work: a quarter of it builds
masks of 13.3M bits, a sixth ranks 430,000 blocks, and the scan and the refinement take a quarter each.

The copy takes 94 B per document, and 1.9 to 3.5 µs per row to build; 3.8 to 4.0 µs for one tenant.

**One tenant needs two levels of clusters.** With at most 4,096 centroids, 13.3M rows would get no more than one segment has.
Ten upper clusters, each clustered alone, cost no more per row. In `vector_bench`, one run each, a search scanned 895,000
rows instead of 1,258,000 and took 1.6 to 2.2 ms per pass instead of 3.0 to 4.4.

Three nodes with 400,000 documents took 140,000 writes, a kill and a restart with the copy in use. No answer was wrong, no replica was
disputed, and vector recall@10 was 0.997 over 105 samples, or 0.991 for the largest tenants.

## Roofline

One core reads a sequential line in 2 ns at best, a prefetched block in 16 ns and a prefetched random line in 8 ns.

| Largest tenant, 1.37M rows | Work | At those costs, µs | Measured, µs |
|---|---|---:|---:|
| Ranking blocks | 4,096 centroids, 45,000 blocks | 10 | 30–36 |
| Scan | 5,000 blocks | 80 | 60–74 |
| Refinement | 4,100 records, 320 rows of 8 bits | 35 | 115–140 |

The scan is at its limit. The refinement also spends 40 µs on passes over the scanned levels, and 12 ns on each record.

Timers in a whole request, after 60,000 writes, gave these µs. No stage dominates any more.

| Rows of the tenant | Share of searches | Views and masks | Keywords | Ranking blocks | Scan | Refinement | Codes | Rest of vectors |
|---|---:|---:|---:|---:|---:|---:|---:|---:|
| Up to 2,000 | 26% | 12 | 26 | | | | 11 | 14 |
| Up to 16,000 | 22% | 14 | 38 | | | | 19 | 18 |
| Up to 200,000 | 27% | 22 | 61 | 13 | 18 | 44 | 7 | 24 |
| More | 25% | 86 | 166 | 55 | 81 | 133 | 5 | 37 |

## Wrong guesses

- The prototype took 53 to 61 µs, and integration was estimated at 5 to 15 more. It is 103. The product scans 11% of the largest tenant
  instead of 5%, because it calibrates to 0.98 with two sets of queries. That margin stays: the hardest data is just above 0.95.
- Masks looked free. Once a large tenant has one deletion, each search copies a bit per row, and again for the copy.

## Untried

- A second copy of the medium segments, rebuilt every half minute. After 500,000 writes they are searched by codes.
- Testing the deletion bitmaps in place, instead of copying them into masks.
