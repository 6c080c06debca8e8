# Online splits

## Problem

A collection could gain shards only by a reindex, which copies all of it. Under `tenant` routing, a tenant that grew stayed in one shard.

## Protocol

The parent retires, and two new shards replace it. Ranges and descriptors therefore never change, and the fence of a reindex stops every path.

| Step | Log | Proposer | Effect |
|---|---|---|---|
| `Begin` | Metadata | The API, or the leader of a shard above `max_shard_documents` | Reserves two groups, and stops the parent's moves |
| `Split` | Parent, at index S | Its leader | Records the cut, both descriptors and the founding voters. Retires the parent, whose documents then stay unchanged |
| Derivation | None | Each founding disk | Checkpoints the parent, hard-links the files into each child's incoming directory, and installs them as a snapshot at S |
| `Finish` | Metadata | Any replica whose children have applied an entry, or after 5 s | Puts the children into the shard map |
| `Release` | Parent, then metadata | Its leader, once all replicas of both children are ready | Empties the parent. Purges, reindexes and splits of the children wait for it |

## Decisions

- **A child is derived when it opens.** Its first checkpoint is the parent's, unchanged. A replica that finds another shard's split record there deletes the rows outside its range.
  A restart and a fetched snapshot thus take the same path as the derivation.
- **The cut is chosen at `Split`, not at `Begin`.** The leader has the documents, so no new peer message is needed. It samples 4,096 keys, and cuts between tenants if that leaves a quarter on each side.
- **Tokens need no index S.** Children inherit the `History`, so a parent's position is valid in them as it is. Translation only replaces the shard id. Feed cursors do the same.
- **Children inherit the idempotency table.** Asking the parent first would add a call to every keyed write. Bulk fingerprints cover the parent's lines, but results are also recorded by line number, which suffices.
- **A split parent answers `Dropped`, as a retired shard does.** The request waits for the new map. A distinct answer would need no metadata majority, and remains to be built. `drop_shards` is safe, because a retired shard still commits a drop.
- **Children keep the parent's replica ids.** These contain the recovery epoch, so children from before a forced recovery of the parent are superseded.
- **`Finish` has a timeout.** Safety needs only S to be committed. Children without a majority must be in the map, or no repair or forced recovery would reach them.
- **One unrouted split per collection.** Ids are array indexes, and groups ascend with them.
- **`settings.shards` counts the live shards.** `founding_settings` keeps the count for descriptors.

## What went wrong

- The first split's descriptors had the raised shard count. Under `hash` that is the modulus, so the children deleted their own documents. The HTTP test found it.
- `discard_files` truncated a file to free its space, which would have destroyed a sibling's hard link. Found by reading. It now checks the link count; no test covers that.

## What was run

`tests/test_splits.py` passes all 7 tests on real processes.

**The simulator fails, so do not merge yet.** `raftsearch-simulator --split --count 12` was stopped after 20 s. By then, seeds 0, 4, 5, 8, 9 and 10 had reported `WrongRanking`. The cause was not
investigated: it may be wrong answers, or the oracle's handling of splits. `seeds_160_to_175_keep_every_promise_during_splits` has not run, and probably fails too. No run without `--split` was made for comparison.

`raftsearch verify --split --duration 20` was stopped after 60 s without a verdict.

## What remains

Verification:

1. `cargo test`, Clippy, mypy, the TypeScript checks and `duplicates` were not run. The Rust test targets were not compiled. Literals of `CollectionSettings`, `CollectionRequest` and `Reindex` in them may
   lack the new fields, and tests that list the routes lack the new one. The `PATCH` error message has changed. Two new timers change the schedule of every pinned simulator seed.
2. Regenerate `docs/api-reference.md`: `RAFTSEARCH_UPDATE_DOCS=1 cargo test -p raftsearch-server --test api_reference`.
3. Long simulator runs of `--split`, also with `--routing tenant`, `--reindex` and `--upgrade`. `verify` refuses `--split` together with `--reindex`.
4. None of the twelve planned mistakes was planted. There is no fault for lagging metadata, and no forced recovery at each step.
5. The simulated disk copies a file where the real one links it, so it does not show damage that siblings share.
6. The oracle does not know S. It orders a write only against the keys that share its final shard, which is weaker before a split. Its changes need an independent review.
7. Unit tests of `choose_cut`, the metadata commands, the shard entries and the derivation. Tests with limited API keys, aliases, sessions, `delete_by_query`, imports and `empty_at` across a split.
8. Nothing was measured: the pause for 1M documents at 70% load, a growing tenant, a suddenly busy tenant, and loading without hints. Until then, the default of 1,100,000 documents under `tenant` is unproven.

Paths that refuse:

9. Between `Split` and a node's learning of `Finish`, the range needs the metadata majority, and answers 503 without it.
10. A forced recovery does not restart a lost child from a surviving parent. It skips the child and names `damaged_nodes`. It fails if the metadata lacks two splits and no child of the earlier one survives.
11. A split during a reindex or restore is a 409. A reindex before `Release` is a 429. A feed cursor of cluster version 3 expires. A collection has at most `MAX_SHARDS` ids.

Not built:

12. Splits by load.
13. The console's splits in progress, a CLI command, `max_shard_documents` in Python's `CollectionInfo`, and the user docs beyond `docs/splits.md`, which no page links to yet.
14. Removal of a released parent. Its empty group stays until a reindex or drop, keeps its idempotency table, and counts in health, placement and purges. `first_group` must stop naming a generation first.
15. The 100 ms pause. It includes the parent's checkpoint, and each child reads every id and rebuilds the memtable when it opens. Children share files but not open segments, so they begin cold.
16. Reserving disk space and memory before a split, and cancelling one. A parent without a majority blocks the collection's other splits, its purges and its reindexes.
17. A purge does not wait for the files of the combined index that a split has replaced, nor for a parent's replica that is removed meanwhile. Close that before a release.
18. A child's first backup is a full one. The split route ignores `Idempotency-Key` and the pin header, so a retry that arrives after a reindex splits the new shard of that number.
