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

## `hash` on 90 machines

One run of `85d24795` with link-time optimization. [The manual](../../docs/performance-scale.md) has the method and the tables. The first run of the drivers had the sudden start, five minutes and the ramp. The second, 89 s later, had the faults.

| Measure | `46a869b`, on other machines | `85d24795` |
|---|---:|---:|
| Load, s | 372 | 302 |
| Highest rate without a failure / most served, searches/s | 30,000 / 32,352 | 35,000 / 39,084 |
| CPU ms per search at 25,000 searches/s | 12.4 | 10.4 |
| Search p50 / p99 there, ms | 46 / 89, after a warm-up | 49 / 161 with the start; p99 by minute 207, 165, 130, 159, 121 |
| Bare replay, ms | 52–56 / 112–150 | 61 / 303, 55 / 258, 54 / 328 |
| Frames per search | 15.1 | 16.5 |
| Refused while a zone is dead / restarts | 15% / 26% | 4.3% of 20 s / 1.0% of 40 s |

The two columns are single runs on different machines, so they do not measure a change's gain. The replay's p99 doubled as ours did. Two to nine machines had over 20% steal time in each period, and the worst 50 to 65%.

- **The stall at a sudden start is smaller, but not gone.** `c4b46f1` failed 5,718 searches in 16 s, had its usual latency after 40 s, and had 5,000 to 8,000 retransmissions a second.
  Now the first start, 35 s after the replay, failed 474 searches and 74 writes, with the usual latency from its third second. The second failed 3,913 searches and 902 writes, with 3,781 retransmissions a second for 10 s and 1,226 for the next 10.
  Of the searches, 17 and 10 missed their deadline, all in the first second, and the others got 429. I did not find why the two starts differ.
- **The kill came too early**, at second 21, while the start still refused about 40 searches a second. These ended at second 25, so the kill's own count is not known exactly.
- **The power loss** hit only the WAL, which was moved to the one volume that can drop unsynced writes. The page cache was dropped before the restart. TCP retransmissions and latency had begun to rise 6 s before it.
- **The zone.** 9 searches lost their connection at the kill, and 31,468 got 429. One node, whose machine was 82 to 84% busy beside a median of 52 to 55%, made 29,175 of the 76,157 refusals that the nodes counted.
  Sharing by speed did not relieve it. The same node was among the first to refuse in the ramp. The time until green is not known, because the replacement began 65 s after the restart.
- **Overload does not collapse.** Offering 40,000, 45,000 and 50,000 searches/s served 36,890, 38,525 and 39,084.
- No node crashed or logged an error, and there was no election in the first run.

The first attempt at the bare replay failed: copying files delayed it past its start time. It was repeated after the load, beside the idle nodes.

## `tenant` on 90 machines

The same build and machines, emptied. The build has no splits. [The manual](../../docs/performance-scale.md#tenant-routing) has the table. To save time, one run of the drivers was to cover 285 s at the reference load, the ramp,
and 90 s at the reference load with the loss of a zone.

**The run is incomplete, through my mistake.** I scheduled the drivers and the zone's loss by the clock. But a driver first waits for the collection's replicas, and placement was still making up to 4 moves a second, although the health was green.
The drivers started 283 s late, once the moves had ended. The loaders seem to have waited too: their writes ended after about 390 s, and their phase after 734 s. I did not look at the drivers until the time for the cluster had run out. So:

- The zone was killed in the five minutes, not after the ramp.
- The drivers were stopped just after the ramp, before they had written a report. **No check of answers, read-backs or digests has a result under `tenant` at this scale.** Nor is there a p50, a write latency, a worst second, or the recovery from overload.
- The figures come from each driver's one line per phase, and from the nodes' metrics, sampled every 5 s.

What they show:

- The nodes answered no request with 429 or 5xx in the first 27 s, nor from the zone's loss to the ramp. They answered 402 so in between, 401 of them on one node, and the drivers counted 405 failures in all.
  So about 3 requests may have failed with the zone. The cause of that node's refusals was not found. No node crashed or logged an error.
- Before the zone's loss, the nodes used 175 cores, and a search took 23 ms on average inside its entry node. A search caused 16.3 frames and 0.27 hedges, against 16.5 and 0.72 under `hash`.
  So `tenant` saves a third of the CPU time, and no frames. I took no profile.
- Placement made 778 moves before the traffic, and 153 during it. The nodes then still used 1.1 to 3.1 cores, with a median of 1.9; under `hash`, 1.4 to 4.5 and 2.8. The machines' speeds differ, so that does not show how even the placement is.
- At 100,000 and 120,000 searches/s, one driver had 74% and 62% of the failures. The drivers used at most 3.6 of their 8 cores in the ramp.

## Answers

1. A sudden start still fails requests under `hash`, but fewer, and for a shorter time in one of two starts. Under `tenant`, the one start failed none.
2. `hash` serves 35,000 searches/s without a failure and 39,000 at most. `tenant` serves 40,000 without a failure, 70,000 with 6, and 108,000 at most. Both miss their targets for throughput, CPU time and latency.
3. Under `hash`, a power loss and a slow disk failed no search, and a kill probably none. The zone failed 31,477, and 778 failed during the replacement. Under `tenant`, only the zone was tried.
4. Neither routing collapsed. `hash` recovered at once; that was not measured for `tenant`.
5. Not answered.

The cluster of 96 machines was held for 51 minutes, which is 648 core-hours.
