# The write path

## Problem

The targets are 40,000 durable writes/s on three nodes that share 8 cores, 2 ms until a write is searchable on any node,
and as little CPU as possible for the 6 writes that accompany 25 searches.

All figures are from three alternating runs on a quiet 32-core AMD EPYC VM, with the three nodes on 8 cores, unless a
section says otherwise.

## Where the time goes

`cargo run --release -p raftsearch-multiraft --example benchmark` runs the Raft layer with an empty state machine and
700-byte entries:

| Groups | In flight | Proposals/s | CPU per proposal, all three nodes | p50 |
|---|---|---|---|---|
| 512 | 1 | 1,790–1,980 | 640–700 µs | 0.49–0.53 ms |
| 17 | 64 | 65,300–70,300 | 45–47 µs | 0.81–0.87 ms |
| 512 | 512 | 203,000–232,000 | 18–21 µs | 2.1–2.4 ms |

The work for one entry is thus about 20 µs, and the rest is the cost of a batch: three syncs, six frames and about 20
thread wake-ups. So the design counts hand-offs:

- The driver runs on the thread that polls the replication sockets.
- Batches up to 32 KiB are applied on the shared workers, where the proposer waits.
- A commit notice needs no response, and is left out when an append carries the commit index.
- Heartbeat responses wait for the next tick's frame.

These were built in from the start and not measured one by one.

In a profile of the whole server under saturating writes, on a loaded machine, the driver and the log thread took 15–19% of
the CPU. HTTP took 24%, applying 17% and segment builds 27%.

## Sharing the log and the connections

With `--separate`, each group gets its own WAL, driver, connections and heartbeats. With 17 groups:

| | Separate | Shared |
|---|---|---|
| Idle, per node | 4.8–6.0% of a core | 0.46–0.59% |
| Proposals/s, 64 in flight | 20,500–24,800 | 65,300–70,300 |
| CPU per proposal | 248–298 µs | 45–47 µs |

The first row is the gain of shared heartbeats. The others are the gain of shared syncs and shared frames together.

## Rounds

At a few thousand writes/s, group commit finds little to group, and nearly every write pays for a whole batch. A round
holds proposals, WAL records and replication frames for a short time. The question is when.

`raftsearch bench --documents 60000 --phases load,mixed,writes --rate 15000,22000 --duration 4`, 12 shards:

| | No rounds | Rounds when tasks wait for workers | Always 2 ms |
|---|---|---|---|
| 15,000 searches/s: CPU per search | 411–419 µs | 404–414 µs | 373–387 µs |
| 15,000 searches/s: write p50 | 2.5–2.7 ms | 2.4–2.8 ms | 5.8–6.0 ms |
| 22,000 searches/s: search p99 | 25–39 ms | 20–26 ms | 15–19 ms |
| 22,000 searches/s: write p99 | 25–31 ms | 24–29 ms | 18–21 ms |
| Writes/s, 512 in flight | 41,700–44,500 | 46,700–48,600 | 44,600–47,300 |
| Writes/s, 64 in flight | 19,200–22,500 | 20,900–22,100 | Not run |
| Write until searchable, p50 | Not run | 1.5–1.7 ms | Not run |

I expected the workers' queueing delay to be the one right signal. It gains 9% on saturating writes, but it rises only
when the CPU is already full, and by then the starved driver batches by itself. The gain for searches lies below that
point. A fixed interval has it, but adds 3 ms to every write, which would miss the 2 ms target and cap 64 writers at about
11,000 writes/s.

So rounds also start when a node appends over 1,500 entries/s and serves at least half as many searches. In the mixed
workload that selects the last column, and for writers alone the middle one. The combined rule was not timed on the quiet
machine.

### Rounds of 3 ms

The round that writes yield to reads with is now 3 ms. In one cluster that switched every 2 s at 13,000 searches/s, 5 ms instead of
2 ms took the CPU time per search from 494 to 469 µs, and the write p50 from 18.4 to 19.6 ms. But a search that carries a fresh token
waits for a round too, and the p99 of calm seconds was 14 to 19 ms in a run with 4 ms, against 10 to 15 ms in one with 2 ms. The
compromise itself was not timed alone.

## The regression against `67cc5ca`, and the stall

All figures are from an idle 8-core VM with three nodes on 6 cores and the driver on 2, in alternating runs. The new builds
had no LTO and `67cc5ca` was a release build with LTO, which favors it. Nothing was timed with 8 cores for the nodes.

`67cc5ca` reached 26,170 and 27,145 writes/s at 193 and 192 µs of CPU each, and the present code 24,169 and 23,137 at 214 and 220 µs.
The profile is flat (workers 49%, builds 20%, idle 18%), and **the cause of the difference was not isolated**. The target of 40,000 is missed.

### The stall is a large file that is flushed at once

An idle disk showed no stall (at most 140 ms). With the disk capped at 250 MiB/s, writes after a load of 600,000 documents stalled
in every run: a checkpoint synced whole merged segments, and the WAL's sync waited behind them. A block file is now synced
every 8 MiB while it is written, from 16 MiB on.

| Disk capped at 250 MiB/s | Longest write, ms | Writes/s | Load, documents/s |
|---|---|---|---|
| Synced by the checkpoint | 4,522, 4,424, 4,424 | 7,920, 9,075, 8,029 | 55,000, 80,000, 80,000 |
| **Synced every 8 MiB** | 991, 1,458, 436 | 17,893, 17,558, 17,971 | 47,000, 48,000, 52,000 |
| The same, except in a bulk load | 4,456, 3,768, 4,489 | 6,020, 8,446, 7,364 | Not recorded |

The price is a load that is about a third slower on such a disk, because it no longer leaves its writes in the page cache.
Exempting the load brings the stall back, since its files are the ones that the checkpoint flushes.

### Plain writes skip the router

A `PUT` or `PATCH` of a document is dispatched without axum's router: 24,010, 24,949 and 25,870 writes/s against 24,245, 24,104
and 24,231. That is about 3%, close to the noise.

### What did not help

| Change | Result | Default in the same runs |
|---|---|---|
| No rounds | 24,190, 23,178 writes/s | 25,814, 24,346 |
| Rounds of 1 ms | 21,636, 23,671 | The same |
| Frames sent before the sync | 22,632, 24,332 | The same |
| Fixed rounds of 5 ms | 25,098, 23,499, 24,072, with less CPU | About the same throughput |
| No rounds below 1,500 entries/s | Write until searchable, p50: 2.62, 2.78, 3.89 ms | 3.60, 3.57, 2.81 ms |

The time until a write is searchable is a serial chain of wake-ups and syncs. It was 2.1 to 4.8 ms on this VM, so the target of 2 ms
is not shown. Lookups in the B-tree of idempotency keys take 1.7% of the profile. It stays, because a hash table stalls when it grows.
