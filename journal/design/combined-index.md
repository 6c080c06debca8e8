# One index over many small shards

## Problem

With 512 shards and 1M documents, a node holds 2,000 rows per shard, and the median search finds 3 rows of its tenant in
each. The cluster spent 1,230–1,520 µs per search, of which about 350 were outside the index. Each source costs a tenant
lookup, one dictionary line per term, deletion bits and vector rows, all on different pages: about 12,000 cache lines per
search, against 700 with 12 shards. Prefetching had already taken the cost to about 1 µs per source.

## Options

| Option | Finding |
|---|---|
| A tenant directory per node | Not built. It skips only the shards without the tenant, and tenants that have a row in most shards get more than half of the searches |
| Fewer sources per shard | Not built. One segment per shard still cost 400 µs for both rankings on an idle machine |
| A second index that the shards' writers update under one lock | Not built. It serializes the shards' apply, doubles a bulk load's cost, and needs one atomic publication for 512 views |
| **A derived index that follows the views** | Built |

## Design

The combined index is an ordinary `Index` with a copy of the rows of all local shards, without their text.

- Each shard keeps a ring of the keys that it last changed, and each view has a *revision*, its position in that ring.
  Following a view means copying the current state of those keys. A search does that itself, if the lock is free and few
  changes are missing. No write waits for it.
- The index answers for a shard only if it holds exactly the revision of the searched view. Any other shard's rows are
  masked, its statistics are subtracted, and its view is searched directly under the same threshold. Pinned views, lagging
  shards, hedged subsets and moved replicas therefore need no further case, and no answer depends on the index's state.
- It is built in segments of 32 shards, which are then merged. One build over 512 shards would sort an estimated 20M
  vocabulary entries in 900 MB.
- It is followed only while the searches save more than the changes cost, so a bulk load without searches pays nothing.
- Its segments are temporary files, not heap, so that the kernel can evict them. A purge discards it and waits for the
  files to go.

## Results

`node_benchmark --shards 512` on a busy Zen 5 machine. Further figures are in
[index-measurements.md](../measurements/index-measurements.md).

| One run each, 60,000 writes, mean CPU µs | Keyword | Vector | Both | Fetch of ten hits |
|---|---|---|---|---|
| Each shard directly | 383 | 373 | 554 | 10 |
| Combined index | 43 | 81 | 135 | 30 |
| With the lookups of the fetched hits in prefetching passes | 42 | 75 | 147 | 15 |

The score sums were equal. The price is 16 µs of CPU per document to build it, about 900 bytes per document on disk, and a second
apply of each write. A cluster of three nodes, on cores that other work disturbed, spent 513 µs per search at 11,600 searches/s
with writes, in one run. That run had a p99 of 276 ms and refused 3% of the searches, so it is no sustained rate.

## What failed

- **Locating every candidate.** The first version looked up all 100 candidates in their shards, so that they had ordinary
  row addresses. Even with three prefetching passes that was about 9% of a node's CPU. Only the fetched hits are now
  looked up, by id.
- **Rebuilding after any move.** The first version was discarded when a sixteenth of the shards had arrived or left, which
  doubled the cost of searches exactly while a node drained or restarted. Arriving shards are now appended as new segments,
  and departed ones [are deleted](moves-under-load.md).
- **A reserve of a sixteenth of the disk** kept the index from being built on a large file system that held other data. The
  reserve is now at most 3 GiB.

## Not done

The index is not checkpointed, so a restarted node [leaves its searches to others](cold-start.md) until it is rebuilt.

## The tails of large shards

A node of the reference deployment has 17 large shards. The [tenant indexes](tenant-vectors.md) have their large segments, but after some minutes of writes, a search also visited a memtable
and one or two small segments of each shard.

| Option | Outcome |
|---|---|
| A tail for each tenant, with its own memtable and its own list of dead rows | Not built. It is a second follower beside this one, and 9,000 memtables |
| **The combined index holds what follows a shard's *base***, which is its segments up to the last large one | Built. A small shard has no base, so one mechanism serves both |

A put never lands in a base, and a patch of a base's row finds no document in the index, so the follower did not change. The index answers for a shard only if the searched view starts with the
same segments. After a merge into the base, the shard's rows are deleted and added again.

`node_benchmark` with 4M documents in 17 of 512 shards alternated the searches between two indexes in one process, on a busy Zen 5 machine. Both had tenant indexes. Cells are mean µs of
CPU time per hybrid search, without → with the tails. The keyword score sums equalled those of a run without tails.

| Writes | All | Tenants of 100 to 1,000 rows | 1,000 to 10,000 | 10,000 to 100,000 | More |
|---|---|---|---|---|---|
| 60,000 | 138 → 122 | 55 → 54 | 91 → 81 | 153 → 130 | 300 → 264 |
| 120,000 | 152 → 130 | 61 → 58 | 99 → 85 | 164 → 136 | 332 → 284 |

Following takes 12 µs per write, and its builds about 25. At that node's 24 writes per 1,000 searches, this is 1 µs per search.

**I expected small tenants to gain most, and they gain least.** They are absent from most small sources, which costs one line each. Their time goes to the 17 parts in the large segments: the
tenant's slot, the deletion bits, the filter's columns, and each hit's vector and id, all on different pages. A tenant's index now keeps a copy of each slot, and a hit's id is prefetched with its vector. Alternated in
one process, that saved 1 to 3 µs in each class, of 49 to 241.

## Merges of the small shards

In one cluster run on a busy machine, 18,000 searches/s were served without a failure and trials of 2 s met a p99 of 25 ms at
13,300, but the later holds of 6 s missed it even at 9,500, and the CPU per search rose from 493 to 666 µs as the rate fell. My
explanation, which I did not confirm with a profile: all 512 memtables reach 128 rows within the same half minute, and with a
merge factor of 22 each seal rewrote its whole shard. That eagerness only served direct searches.

Shards of up to 16,384 rows now merge with a factor of 4. On 64 such shards, the builds of 100,000 writes went from 52 to 22 µs
per write, in one run. A direct search, as after a restart, reads up to two more segments per shard. The next cluster
run held 10,000 searches/s for 60 s at a p99 below 9 ms, but the machine was also less busy, so that is not this change's gain alone.
