# No cold start

## Problem

The block cache is private memory, and drops the kernel's copy of what it holds. A restarted node thus has everything to
read from its disk. It preloaded for 2 s and then took searches, and the rest was left to the background pool.

Three nodes of 3 cores each, 3M documents in 17 shards (3.7 GB per node), 4,000 searches/s with writes, a virtual disk of
0.5 to 1.2 GB/s that other work shared. One node is killed and started again. The old version was a release build and the
new ones had no link-time optimization. One run each:

| Version | Failed searches | Worst one-second p99 afterward | Seconds until `/ready` | Until the cache was full |
|---|---:|---:|---:|---:|
| Before | 14,427 | 2,048 ms | 5.8 | Over 20 |
| Cold followers take no searches | 0 | 23 ms | 8.9 | 8.9 |
| Also no preload during the replay | 0 | 29 ms | 12.1 | 15.5 |

Before, a quarter of all searches failed until the run ended. Hedging did not help, because the node's own clients search its
replicas first, and a local call is never hedged.

## Options

| Option | Outcome |
|---|---|
| Preload everything before opening | Not built. A full node would not vote for 15 to 50 s |
| Keep the kernel's copy | Not built. It doubles the memory, and a rebooted machine is still cold |
| A new kind of omission, which a coordinator may overrule | Not built. It needs a new message, so it would not help during an upgrade |
| **A cold follower answers that it is unavailable** | Coordinators already avoid such replicas. It also reports itself as not ready to its leader, so it gets no leadership, and a learner is promoted only when warm |

A cold leader searches, and so does a cold replica without a leader. After a restart of all nodes, each thus serves a third of
its shards. One case is left: both followers are cold, and a coordinator cannot reach the leader although they can.

A cold replica also returns no documents with its votes, and applies entries off the shared workers. Neither was timed alone.

## The node's derived indexes

- **The combined index** of 256 small shards takes 9 s to build on one busy core. Replicas stay cold until it lacks fewer
  than 48 shards. Without searches it had no reason to be built, so the warm-up forces it.
- It was never extended while shards arrived. Its schedule took the sum of the shards' revisions for a count of changes, but a
  shard opens at a random revision. Changes are now counted per shard. That fix at first made the first second of a load look idle.
  The index was built, discarded, and then not built again for 10 maintenances, so the first 10 s after the load had a p99 of 30 to 140 ms.
- **The copy of the vectors** was waited for too, which kept 3M documents cold for 6 s more and would take 40 s on a full node.
  A request costs only 1.4 times as much without it, and a cold node serves nothing. That wait was removed.

## Time until ready

Opening and replaying read the rows of all recent writes in random order, which was over 20,000 misses.

- **Wrong guess:** they queue behind the preload's large reads, so the preload should wait. Alone, the misses were still only
  3,500 per second, and the third row above is slower than the second, with a longer log. The wait stayed, and was not timed
  with the next change.
- **The twelfth miss in an extent loads all of it**, which costs at most twice the better choice. With 40 s of 1,000 writes/s to replay,
  the node was ready after 3.6 s and 8,000 misses, and after 3.8 s with a short log. Three of those seconds are the wait for warm
  replicas. Both runs had 3 cores and at most 500 searches/s.

## The preload's speed

| Step | MB/s of one node alone |
|---|---|
| At first | 200 to 400, and 70 on extents that misses had partly filled |
| Each extent leaves the page cache at once | The kernel's zeroing of fresh pages fell from 12% of the samples to 1.5% |
| A partly filled extent is read whole onto a new page, which `mremap` moves into place | 170 and 600 in two runs, now without a slow end |

The disk's speed varied as much as that between runs, so these rows prove little. The suspected priority inversion, a search
that waits for the extent lock of a preload at nice 10, was not measured. Preloads of open segments now run on the disk pool.

## Not covered

A merge's output is preloaded only while the cache has room. A node with more data than cache publishes it cold.
