# Measuring failures on one machine

## Method

The first published runs had six nodes on 8 shared cores, at 70% of what a cluster of five sustained. Every membership change
missed the p99 of 100 ms there, with 97 to 291 ms on a quiet machine (`4ae548c`) and up to 565 on a contended one. A node that
started or received replicas took the healthy nodes' CPU time, which separate machines would not allow.

| Change | Reason |
|---|---|
| Each node has its own core | With it, the first runs of a restart and a replacement had a worst second of 20 and 19 ms. They also had [the warm-up](../design/cold-start.md), so this is not its gain alone |
| The capacity is measured with the lost nodes killed | Their shards do not fall evenly on the survivors |
| The data is on tmpfs | Other work on the shared disk caused write p99s of 200 to 300 ms before any fault. It also halved the "usual" fsyncs, so the slow disk missed that limit |
| Runs last until the last move or restart has ended | Paced moves and warm-ups take longer. A rolling restart of 51 s in a run of 45 ended with leader counts 92 apart |

The longer runs had also removed the only limit on the time of a recovery, which was the length of a run. Each scenario now has the limit as a target of its own, at the length
that its run had in `67cc5ca`: second 17, or 25 for a dead node, 20 for a drain and 35 for a join. The leader counts must be even from second 17 (26 after a slow disk) until the end. Restarts
miss these limits, because a replica waits until its segments are cached.

## Writes after a partition

In one of three partitions, 4 writes got `no_quorum` in the second of the repair. I inferred the cause from the code: the node is ready as soon as it reaches the majority of the metadata, and a write
fails at once if all replicas of its shard look dead. For a second after an isolated node has heard its first peer, writes now wait, as they do after a pause.
Eight runs on the same machine then had no failure.

## The pace of moves

A drain had a worst second of 167 ms and a dead node's replacement 97 ms. In a profile of five nodes, about 50 moves per second
added 20 points to each node's CPU use, 14 of them at the priority of searches. The profile was flat. Its largest avoidable part
was the reconciler, which listed all 512 replicas again and dropped their cached views at every change of a leader or a configuration.

With that removed and at most 20 moves per second, the two had 45 and 73 ms at the same rate, in one run each. The changes were
not timed apart, and the data had moved to tmpfs meanwhile.

## A join lost the combined index

From 3 to 9 nodes, a third of all searches were refused for a minute, and the old nodes' searches cost three times as much. The combined
index keeps its files in one replica's directory, and is discarded when that replica leaves. It used the lowest shard, which the planner
moves first, and so did each rebuild. In a small join, its counter of searches fell to 0 on all three old nodes within 4 s. With the highest shard
it stayed, and the large join's refusals fell from 114,948 to 16,412. It now has [its own directory](../design/moves-under-load.md).

## The same code at two rates

The capacity of three nodes was measured as 3,937 searches/s and, 20 minutes later and a rebase apart, as 5,512. The second figure came
from a quiet minute, so 70% of it took 80 to 90% of the cores. One run each:

| | 2,756 searches/s | 3,858 searches/s |
|---|---|---|
| Flood: other tenants' p99 ratio, and failed requests | 1.1, 0 | 3.3, 248 |
| Overload: worst p99 from 1 s afterward, ms | 16.5 | 24.6 |
| Write burst: errors other than 429 | 20 | 7 |

An import at 2,410 searches/s and an earlier commit had a ratio of 1.1 and no failure. Six nodes at 2,446 instead of 2,806 searches/s had a
longest write of 404 ms in a partition, and no failure while a dead node was replaced.

## A simulated move that took too long

With 3 s for each job of the WAL's thread, a move took 57 of the test's 60 s, and another timing made it miss. Each append waited
behind a measurement of the free space and a save of the identity. A pause as long as the measurement's own wait brought five
seeds to 48 s, and the sixth still missed. Four times that passes.

## What still misses

[Write bursts](../design/write-bursts.md) and [moves](../design/moves-under-load.md) have their own entries.

- **A returning follower installed two snapshots**, 3 s apart, of about 53 and 30 MB. The cause was not found.
- **Idle CPU.** Three nodes with 512 shards took 3.7% of a core each, and so did `67cc5ca` at the same time; a quiet machine had
  shown 1.5% (`b251983`). Two thirds are the Raft thread, spread over ticks and heartbeats that find their groups out of the cache.
  Reaching 1% needs idle groups that are not listed at all, and version 1 followers time out without a listing.
- **Single seconds of a large replacement.** With 5M documents at 128 MiB/s, 4 of 50 seconds had a p99 of 31 to 91 ms, and the
  others at most 25. The cause was not found.

## Earlier runs that were not repeated

**One hour at peak load** (`ea56325`). Six nodes with 512 shards on 6 cores served 5,000 searches/s and 1,200 writes/s, at a p99
of 129 ms. There was no election and no wrong answer in 18M searches, and 0.03% got 429. Their resident memory rose from 6.9 to
14.1 GiB while 650,000 documents were inserted. Bulk loads that saturate a slow network have caused up to 38 elections.

**90 processes** on 32 quiet cores, at 500 searches/s and 500 writes/s (`b251983`). The longest write took 8 ms after a kill and
428 ms after a pause. An idle node with 18 groups took 2.0 to 2.1% of a core.

**Overload on shared cores** (`ea56325`, 12 shards, three runs). Goodput was 89.5 to 97% of the peak, a flood raised the others' p99
2.9 to 3.5 times, and an import 1.8 to 2.9 times. A throttled tenant with 256 connections, beside two of other tenants, got a fifth of
the rate that it had alone.

**Shared heartbeats and a shared WAL** (`b251983`, two runs). Three nodes with 17 groups and a state machine that does nothing,
on 8 quiet cores. `--separate` gives each group its own WAL, connections and heartbeats.

```sh
cargo run --release -p raftsearch-multiraft --example benchmark -- --groups 17 --concurrency 64 --separate
```

| Measure | Per group | Shared | Gain |
|---|---|---|---|
| Idle CPU per node, which is heartbeats alone | 6.3 to 6.6% | 0.6 to 0.7% | 10× |
| Proposals/s on tmpfs, where only shared frames count | 61,200 to 63,200 | 120,700 to 148,000 | 2.2× |
| Proposals/s on a disk, where the shared WAL counts too | 19,100 to 21,200 | 61,500 to 64,500 | 3.1× |
| CPU per proposal that the disk adds | 174 to 211 µs | 11 to 21 µs | 12× |

## A pass on a busy machine

One run each of `54de664`, without link-time optimization, beside other work. It is the only pass with `join` and `large`, which need more
than 8 cores. A model that wrote none of these changes judged the new method plausible but less strict: the longer runs did not bound
the time of a recovery.

### Faults and membership changes

Six nodes at 2,806 searches/s, or 2,756 for the zone. The usual p99 is 4 to 17 ms. Clients leave a node before it is paused, isolated,
starved, stopped or drained, but not before it is killed or gets a slow disk.

| Scenario | Failed requests (target 0) | Worst one-second search p99, ms (100) | Longest write, ms | Seconds until all replicas serve |
|---|---:|---:|---:|---:|
| `kill -9` and restart | 0 | 13 | 13 (100) | 7.2; `/ready` after 4.4 (5) |
| Pause | 0 | 35 | 410 (500) | |
| Silent partition | 0 | 20 | **508** (500) | |
| A tenth of the CPU time | 0 | 15 | 100 (500) | |
| 400 ms per sync | 0 | 17 | 24 (500) | |
| A zone is killed and returns | 0 | 22 | | 8.9 |
| A node returns with an empty disk | 0 | 24 | | 8.0 |
| Rolling restart | 0 | 50 | | 47 for all six |
| Drain | 0 | 94 | | 15 |
| A dead node is replaced after 3 s | **170** | **334** | | 25 |
| From 3 to 9 nodes, at 3,858 searches/s | **114,948** | **819** | | 71 |

After the kill, the pause, the partition and the slow disk, the busiest node's syncs and Raft frames rose by at most 1.2 times (target 1.5). The
node with the slow disk led no group from the fourth second on. Leader counts ended within 2 of each other.

In that commit, a join costs the old nodes their combined index. With the fix of `e111a93` alone, it had **16,412** refusals and a worst
second of **528 ms**. The old nodes start at over 80% of their core, and have too little left for the moves.

### Overload

Three nodes at 3,858 searches/s, which took 80 to 90% of their cores.

| Scenario | Figure | Measured | Target |
|---|---|---:|---:|
| Three times the capacity for 10 s | Searches served, % of the capacity | 111 | 90 |
| | Errors other than 429 | 0 | 0 |
| | Growth of the nodes' memory, MiB | 218 | |
| | Worst one-second p99 from 1 s afterward, ms | 24.6 | 25 |
| One tenant offers twice the capacity | Other tenants' median one-second p99, times the usual | **3.3** | 2 |
| | Their failed requests, all in the first second | **248** | 0 |
| Import of 30,000 documents, in 16 s | Median one-second search p99, times the usual | **3.0** | 2 |
| | Failed requests | **1,107** | 0 |
| 10 and then 30 times the usual writes | Worst one-second write p99, which is the lag until searchable, ms | 827 | 1,000 |
| | Errors other than 429 | **7** | 0 |

A write burst also gets more than half of the searches refused with 429.

### Large and idle nodes

| Scenario on three nodes | Figure | Measured | Target |
|---|---|---:|---:|
| [5M documents in 17 shards](../../docs/plots/large.png), 3 cores each, 4,000 searches/s. A node restarts, and later loses its disk | Search p99 of the first second after the load's merges, ms | 9 | 25 |
| | Restart: seconds until ready; worst one-second search p99, ms | 3.3; 18 | 5; 25 |
| | Empty disk: seconds until ready | 34 | 300 for 13.3M |
| | Worst one-second search p99 meanwhile, ms. One second exceeded 25 | **33** | 25 |
| | Failed requests | 0 | 0 |
| One shard of 700,000 documents with 768 dimensions. A follower is dead for 55 s, and later loses its disk | Largest WAL, MiB | 323 | 384 |
| | Installed snapshots. The return took two | **4** | 3 |
| | Seconds until the empty node was ready | 43 | |
| | Failed requests; worst one-second search p99, ms | 0; 79 | 0; 100 |
| 512 idle shards | CPU time per node, % of a core | **4.1** | 1 |

## The flood on other machines

Commits before `c4b46f1` raised the other tenants' p99 2.4 times on one machine and 1.1 times on another.
