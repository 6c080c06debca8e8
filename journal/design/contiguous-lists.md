# Contiguous lists on disk

## Problem

[Ranking by estimates](rank-by-estimates.md) needs all lists in memory: 103 bytes per vector of 768 dimensions, or 10 GB on a full node. A list's blocks were spread over its layers, and each block over three arrays.

## Design

From format version 6, above 128 dimensions:

- The blocks of a list are adjacent, and each has its signs, rows and penalties together. The centroids and about 14 bytes per block stay in memory.
- A search selects the blocks of all segments, merges adjacent ones into reads, and issues those together. It copies their levels and rows, so one batch's memory serves the next.
- Tenants with lists have no 2-bit codes, which nothing read any more. That saves 288 bytes per vector.
- The cache keeps the blocks of busy tenants like their postings. That changes no hit, so residence needs no decision per tenant.

| Rejected | Why |
|---|---|
| Lists of 2-bit codes, as in the prototype | They would read a third of the documents, but double the lists in the cache and in each scan in memory. Not built. It is the next step for a disk with few operations per second |
| Dropping the byte rows, 28% of the disk | Searches in memory need them where signs order the rows badly, as with `helpdesk`. Not built |
| Copying the selected blocks in memory too | It was built first, and took 30 to 45% longer than version 5 on MiniLM. In memory, the scan now borrows them |

## How many blocks

The calibration covers queries from another distribution than the rows, and asks for 70% of MiniLM's blocks and all of MPNet's. In memory that is cheap. From the disk, a search begins with a second calibration, of only the rows as queries,
or an eighth of the first if that is more. It reads this share in two halves, and doubles it while the last half has added an eighth of the best estimates.
The second calibration is needed where the best rows are scattered over all lists, because no half then adds many.

50 hits, one tenant, 96 or 200 queries. Each cell has the blocks of 32 rows, the reads, and recall@10 / @50.

| Vectors | Calibrated share | Doubling while a half adds 10% | 20% |
|---|---|---|---|
| MiniLM, 58,950 | 1,424; 322; 1.000 / 0.993 | 380; 124; 0.997 / 0.988 | 330; 109; 0.993 / 0.985 |
| MPNet, 20,000 | All | 129; 51; 1.000 / 0.992 | 105; 41; 0.994 / 0.985 |
| `growth`, 452,000 | 2,174; 654; 0.999 / 0.988 | 514; 148; 0.997 / 0.980 | 362; 100; 0.992 / 0.972 |
| The same, 10% match | 2,817; 766; 0.999 / 0.990 | 1,535; 487; 0.996 / 0.985 | 871; 255; 0.994 / 0.969 |
| The same in 4 segments, all match | | 1,143; 413; 0.981 / 0.979 | 734; 268; 0.974 / 0.966 |
| The same in 16 segments | 5,356; 1,893; 1.000 / 0.995 | 1,911; 913; 0.989 / 0.988 | 1,384; 665; 0.982 / 0.976 |
| `helpdesk`, 100,000 × 768 | | 2,566; 1,421; 0.995 / 0.972 | 2,259; 1,224; 0.990 / 0.962 |

So small segments cost up to six times the reads.

## Merges

A build writes the rows, the vectors and the postings one after another, but reserved the sum of their memory, and a vector's for each row without one. It now reserves the largest phase.
Merges are not streamed: a tenant's byte rows stay in memory while its lists are built, and each input's terms take 160 bytes each.

Under `tenant` routing, a search visits few shards however many there are, so version 6 limits the merge ratio to 4. A simulation of the policy, for 175,000 rows in seals of 128, wrote each row 11.7 instead of 29.7 times
with 360 shards, and left 3.0 instead of 2.1 segments. A ratio of 2 gave 10.1 and 3.7.

## One node

`benchmarks/growth.py`: 500,000 tickets with 1.5M vectors in 4.0 GiB, on 4 cores of an otherwise idle machine, in builds without LTO. The node got 278 searches/s, 200 edits/s and 111 imported tickets/s.
The medium and large tenants got 28% of the searches, and the large one had 190,000 tickets. Each column has three runs of 55 s, alternated with the others, each after a restart on the data of the run before.

The limit was higher than an eleventh of the data, and `--max-cache-mib` set the cache instead, so the heap was not that of a node with an eleventh: up to 844 MiB were resident.

| | Target | Estimates, whole lists | Contiguous lists | Contiguous, loaded under 1 GiB |
|---|---|---|---|---|
| Limit; cache, MiB | | 3,584; 400 | 3,584; 260 | 1,024; 260 |
| Segment files | | 5 to 9 | 5 to 9 | 20 to 23 |
| Failed searches | 0 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Refused edits | 0 | 0, 0, 0 | 0, 0, 0 | 0, **897**, 0 |
| p99 of tiny tenants, ms | | 8, 5, 6 | 5, 7, 6 | 11, 20, 16 |
| p99 of the worst class, ms | 30; at first 50 | 49, 35, 42 | **33, 37, 35** | **69, 143, 104** |
| Slowest search of the large tenant in the first 3 s, ms | 100; at first 250 | 103, 88, 61 | 62, 67, 53 | 82, **165, 179** |
| CPU per search with writes, ms | 3; at first 4 | 3.2, 2.6, 2.7 | 2.4, 2.7, 2.6 | **3.3, 4.5, 4.0** |
| Reads per search of any class | | 73, 75, 74 | 75, 78, 81 | 145, 171, 173 |
| MiB read per search | | 0.8 | 0.9 to 1.0 | 1.8 to 2.3 |
| Lowest recall@10 of a class, ranking and run, from 2 to 34 samples | 0.97 | 0.967 | 0.975 | 0.969 |
| Index blocks, bytes per vector | 50; at first 150 | 154 to 162 | 45 to 49 | 66 to 71 |
| Disk, bytes per vector | 2,200 | 2,780 | **2,780** | 2,840 |

Both kinds of lists were written without codes. Release 0.5.0 took 3,060 bytes per vector. On a busy machine, with a cache of 260 MiB, it refused 74% of these searches in its one run, and took 17 ms of CPU time for each of the others.

That busy machine's disk served 20,000 to 40,000 reads per second, at 0.5 ms for a single one. There the whole lists failed 0.6% of the searches at the full traffic with a cache of 400 MiB, and 5% with 260. The contiguous ones ran at half of it for 10 minutes:
3 of 83,592 searches failed, all in a minute with a p99 of 709 ms, and the other minutes had up to 205 ms. No answer was wrong in any run.

In memory, a vector search of MiniLM or MPNet in contiguous lists took about 10% longer than in those of version 5, and one of `growth` as long. The loop that gathers the lists' scores was split after that, and not timed again.

## What remains

- Small segments. Under 1 GiB, the p99 is three times as high. The cause of the refused edits was not traced.
- The target's large tenants have 18 times these tickets, in several shards. Neither they, three replicas, twice the traffic nor 10 minutes on an idle machine were measured.
- A start under a much lower limit divided one segment of about 1 GiB into 240 files of 4 MiB, and only then began to merge them.
- A search of `exact` still reads its vectors one at a time.
