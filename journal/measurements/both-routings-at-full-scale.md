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
