# Bounding a log entry's memory and time

## Problem

Admission counted an entry's bytes, but its cost follows its target. Five inputs within the documented limits aborted or stalled every replica of `67cc5ca`, and again at each restart, because the entry was committed. A limit at the leader would not have helped such a cluster, so apply itself had to become cheap, with the same outputs and documents.

| Input | Cause | Change |
|---|---|---|
| 10,000 patches to 1 MB of metadata | Each patch kept the merged text and its parsed form | One draft per document and entry |
| 10,000 text patches to 80,000 keys | Each patch parsed and indexed the document | The same, with a metadata length that is updated per key |
| 200,000 rows without vectors, 3,072 dimensions | 16 kB of padding per memtable row | A memtable with few vectors stores 4 bytes for such a row |
| 507 collections of 12 shards | 0.6 MB of tables for a memtable of 3 rows | A shard's first memtable has tables for 16 rows, and is copied once |
| Merges of distinct terms | About 160 bytes per term (calculated), without a bound | [Builds in steps](memory-budget.md) |

Each input was sent to the released binary, and its data directories were then opened with this one. One run each, on a busy machine; the peak includes the block cache.

| Input | Released binary | Serves again after | Peak resident size / limit |
|---|---|---:|---:|
| Metadata patches | Crash loop | 0.3 s | 83 / 2,048 MiB |
| Text patches | Stalled | 0.8 s | 95 MiB |
| Rows without vectors | Crash loop | 12 s | 1,623 / 2,048 MiB |
| Collections | Crash loop | 0.5 s | 543 / 4,096 MiB |
| 98 hex dumps | 2,751 MiB, not yet aborted after 150 s | 33 s | 2,614 / 4,096 MiB |

## Options

None of the rejected ones was built.

- **Patches as deltas in the index.** Every filter and read of a patched row would walk a chain. Half of the main job's writes are patches.
- **Coalescing in every entry.** Fewer superseded rows move later seals, so replicas of two releases would get different layouts for ordinary bulk requests. Coalescing begins after 1 MiB of work.
- **A bound before the proposal.** The leader cannot know a target's size while earlier entries are in flight.
- **A bound in apply** (chosen for version 2). Drafts do not help 10,000 patches to 10,000 large documents. An entry ends at 8 MiB of work and returns fewer outcomes. Bulk writes already continued from the length of an output, so retries with an idempotency key needed no new state. The cost: up to 32 lines of one shard are no longer atomic beyond 8 MiB.

The applier also ran any batch below 32 KiB on the shared workers, whatever it patched. It now looks up the targets' sizes by the key hashes in the headers, and a batch ends after 4 MiB of work, so that back pressure is read.

## A wrong guess

The first draft kept metadata values as raw JSON, on the assumption that stored text is always normalized. The version 1 fixture failed at once: the release rewrites `1e30` as `1e+30` in a patch.

## Not solved

- An entry of version 1 that patches many distinct large documents has no bound.
- A row without a vector still takes a vector's space in a segment: 3.3 GB per node for the input above.
