# Both routings on 90 machines

## Questions, written before any cluster was started

One machine cannot answer these, because loopback loses no packet and 400M documents need 1.4 TB.

1. Does a sudden start at 25,000 searches/s and 6,000 writes/s still stall? The last run failed 5,718 searches in 16 s. The [work budgets](../design/congestion.md) have only met simulated congestion.
2. What do `hash` and `tenant` serve with 400M documents in 512 shards, at what CPU time and latency, beside the bare replay? The targets are 50,000 and 100,000 searches/s.
3. Does a search fail after a kill, a power loss, a slow disk, an empty replacement, or the loss and return of a zone?
4. Does an overloaded cluster keep serving, and does it recover? 30 overloaded processes [collapsed](../design/tenant-ranges.md#measurements) under `hash`.
5. Does placement by load even out 90 nodes, when the largest tenant lies in 51 shards?

A smaller question comes first, for 6 machines with the same 13.3M documents each: do they still fit 32 GiB of memory and 24 GB of disk under the new memory limit and
disk reserves, under both routings? The development machine has no such disk to spare.

## Rehearsal

The steps ran on 6 local processes with 60,000 documents. The plan has two runs of the drivers on one collection, and the first run's brute force should not hold 90 machines for minutes.
Suspending the driver of `c9619aab` there made it read back documents that the second run had overwritten, which it reported as 136 lost writes. The driver now reads back and compares the digests first.

## Six machines

One run of `809cabbc`: 26.7M documents in 34 shards × 3 under `tenant`, on 6 machines and one driver. `hash` was not tried there. The load took 160 s, and had settled after 298 s.
The data fits: a node had 12.2 to 14.4 GiB on disk and 13.0 to 14.8 GiB resident, and never less than 7.5 GiB of free disk or 12.4 GiB of available memory.

| Offered searches/s | Seconds | Failed searches | p50 / p99, ms | Worst second, ms | Write p99, ms | CPU ms per search |
|---|---:|---:|---:|---:|---:|---:|
| 10,000, from idle | 45 | 0 | 17 / 88 | 176 | 73 | 1.41 |
| 10,000 | 10 | 0 | 17 / 48 | 59 | 41 | 1.44 |
| 15,000 | 10 | 0 | 21 / 85 | 141 | 73 | 1.29 |
| 20,000 | 10 | 754 with 429 | 38 / 225 | 264 | 138 | 1.20 |
| 5,000, with a kill, a power loss and the loss of a zone | 175 | 0 | 14 / 194 | 659 | 211 | 1.51 |

The hosts took up to 43% of a machine's CPU time (steal time). No check found a wrong answer in 1.77M responses, 475,000 read-backs, 83 brute-force samples and twice 102 digests.
