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
