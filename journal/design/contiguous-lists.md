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
