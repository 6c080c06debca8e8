# Does the simulator fail without the fixes?

The first strict checks had been tried only on [planted breakages](checks-accept-wrong-histories.md). A model that wrote none of the fixes
reverted each of the worst ones in a copy of `16b1215`, and ran `raftsearch-simulator --count 200`. With no revert, all 200 seeds pass.

The fixes share their commits with others, and later commits build on them. So each was reverted by hand, at the lines that decide.

| Bug | Revert | Failed seeds | First seeds | Failure |
|---|---|---:|---|---|
| [Trimmed external versions](trimmed-external-versions-return.md) | Memory pressure proposes `TrimDeletions`, which applies after an hour, and a load ignores the front's offset | 14 | 4, 5, 18 | `external version`: a late put is acknowledged |
| [A metadata request applies twice](metadata-request-applies-twice.md) | A request without a client's key has no record, and is planned again after a lost reply | 17 | 17, 28, 38 | `metadata`: a removed alias exists again |
| [Outdated survivor](outdated-survivor-of-two-replicas.md) | `is_confirmed_current` is always true | 6 | 21, 27, 82 | `StaleRead` |
| [An old copy outvotes](restarted-copy-outvotes-newer-log.md) | A pre-vote waits for no further voter | 10 | 6, 9, 33 | `StaleRead` |
| [A copy from before growth](copy-from-before-growth-serves-alone.md) | A start waits only for the peers that it knows | 4 | 59, 90, 116 | `StaleRead` |
| [Switch to a lost shard](reindex-switches-to-lost-shard.md) | `confirm_majorities` is always true | 12 | 8, 16, 45 | `reindex`: the collection is unreachable |
| [Leader without progress](leader-without-progress.md) | No commit counts as stalled | 12 | 10, 13, 53 | `availability`, and `refusal` from seed 54 on |
| | Only the resignation | 6 | 10, 13, 53 | `availability` |
| | Only the stalled apply | 8 | 24, 31, 77 | `availability` |
| [A failed sync is trusted](failed-sync-is-trusted.md) | The last WAL batch is not written again | 10 | 23, 40, 47 | `progress`: a group has no majority |
| | A partly received file is not written again, and is verified through the page cache | 3 | 15, 19, 165 | `durability`: a power loss changes a segment |
| | The identity files are not written again | 0, now 11 | 23, 27, 40 | `durability`: a power loss changes both files. See the independent test |
| [A purge copies a checkpoint](purge-copies-old-checkpoint.md) | It waits for no new checkpoint | 13 | 30, 42, 61 | `purge`: a WAL file holds a replaced write |
| The [planted breakage](../design/reindex.md#deliberate-breakages), with `--reindex` | New shards accept writes before all old ones are retired | 39 | 8, 11, 18 | `retirement` |

Most rows are caught by the [fault sequences](../../docs/simulator.md#fault-sequences), which were written from these bugs. They guard against
a regression under many cluster shapes and timings, and say little about bugs of other kinds.

**Failed attempts.**

- One round of failed syncs caught the WAL's revert in 1 of 300 seeds, because a repair hides one node's loss. The sequence now has five rounds.
- Reading only the written document missed the switch to a lost shard, which is an empty one. The check now reads from every shard.
- Reverting only the second write of a received file fails no seed: a later fix verifies that file from the disk.

**Found on the way.** With no revert, one seed showed that [a revocation never returned](revocation-waits-for-drained-nodes.md) once a dead node and drained ones were the majority
of an earlier list of members.

**Independent test.** A model that wrote none of these checks repeated three reverts at `d0f8b5d`, on the same 200 seeds. The outdated survivor failed
6 seeds (21, 27, 82, …), and the switch to a lost shard 9 (8, 16, 52, …), each with the failure above.

A node loses its identity only if both files are torn, which is too rare for random faults. So that model added a sequence that fails a sync of those
files, cuts the power before each sync of the next start, and requires that one file stays unchanged. With it, the third revert fails 11 seeds.

## Repetition on later code

Another model reverted all of them again at `1c529da`, by hand and at the same lines, on the same 200 seeds. With no revert, they pass with and without `--reindex`.
Every revert still fails, with the check named above, so no check had to be strengthened.

| Bug | Revert | Failed seeds | First seeds |
|---|---|---:|---|
| WRITE-1 | Trimmed external versions, with the retention of version 2 | 8 | 4, 5, 55 |
| META-1 | A metadata request applies twice | 15 | 17, 28, 30 |
| DISK-1 | Outdated survivor | 5 | 21, 27, 82 |
| DISK-2 | An old copy outvotes | 14 | 34, 57, 62 |
| | A copy from before growth | 3 | 59, 116, 117 |
| REINDEX-1 | Switch to a lost shard | 8 | 8, 16, 52 |
| RAFT-1 | No commit counts as stalled | 18 | 8, 13, 24 |
| | Only the resignation | 10 | 13, 24, 42 |
| | Only the stalled apply | 8 | 10, 25, 31 |
| STORAGE-1 | The last WAL batch | 9 | 23, 29, 40 |
| | A partly received file | 5 | 15, 19, 79 |
| | The identity files | 14 | 23, 27, 29 |
| PURGE-1 | A purge copies a checkpoint | 10 | 44, 61, 63 |
| Planted | New shards accept writes before all old ones are retired, with `--reindex` | 24 | 8, 11, 12 |
