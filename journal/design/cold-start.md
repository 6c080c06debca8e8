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

## A merge into a full cache

A merge's output used to be preloaded only while the cache had room, so a node with more data than cache published it cold.
That was the likely cause of 366 failed searches in the scenario `snapshot`. Its three nodes and their data in `tmpfs` had filled the
machine's memory, one node's resident memory fell by 1.3 GB, and two merges of 2 GB ended in those seconds. A repetition without such a merge had
no failure. So I capped the cache at 1,100 MiB, for one shard of 200,000 documents with 768 dimensions, 500 searches/s and 2,500 extra writes/s.
When a rewrite of the shard ended, the cache fell to 150 MB and the node stalled for a second. Without the cap, the worst second had 31 ms.

| Version | Failed searches | Refused writes | Worst one-second search p99, ms |
|---|---|---|---|
| Before | 0 | 21,333 | 1,057 |
| The output's scanned sections evict other files; its misses load no whole extents; two background threads | 372, 0, 0 | 7,708, 256, 553 | 1,090, 371, 524 |
| **Its exact vectors too, up to half of the cache** | 0, 0 | 0, 0 | 144, 107 |

**Wrong guess:** that the scanned sections would be enough. Each miss on an exact vector calls `mprotect`, which waits for the huge-page faults
of the preload in the same mapping. The refused writes had another cause: on one core, seals queued behind the merge in a pool of one thread.
They were refused without the cap too, 20,556 times.
