# DIVERGENCE: logs that diverge in one term, and a paused leader

**Found by** a model that tested release 0.5.0 on real processes, and wrote none of the code.

## Logs that diverge in one term

**How it showed.** A leader stopped, and the two others went on. One of them was rolled back in place, and continued with the former leader. When the third node returned, the health was green, and its searches returned 30 deleted documents.

**Cause.** Raft takes two logs for equal if they have the same term at one index. The rolled-back voter had voted twice in one term, so both branches had that term.

| Option | Verdict, by reasoning |
|---|---|
| Exchange the shards' applied positions, and check them with `History::contains` | It misses the metadata group, and needs a new message before a replica is ready. Raft would still have appended to the diverged log, and counted its votes |
| Terms that are congruent to the candidate's replica id | The same replica can lead both branches |
| **Random low bits in each term** | Chosen. Every existing comparison of terms then works, and no format changes, so it works beside nodes of 0.5.0 |

The high bits of a term count elections, and the candidate draws the low 24. `raft-rs` always adds 1, so `step_raft` replaces the term before anything is written or sent.
Requests for votes are now compared too, so that a diverged replica halts before it can lead.

**A second gap,** found by reading. If the other branch had been compacted, the returning replica installed a snapshot without any comparison, and reused its own files by name. From cluster version 6, a checkpoint
therefore has the first index of its last 256 terms. A replica halts if that contradicts its committed log, before it fetches a file.

**Cost.** A term takes 3 or 4 more bytes in each entry and message. Two simultaneous candidates no longer split the vote, but the higher one can depose the lower. One rollback in 17 million still draws the same term.

**Not covered.** The children of a split begin in term 1. If both branches have split at one index, and the returning node's child never had a leader, only the parent halts.

## A paused leader

**How it showed.** A leader was paused while the others committed a write. One of them was rolled back, and the other answered only pings. The leader resumed, served the old document and acknowledged a write.

**Cause.** The rollback guard decided only elections, and a leader needs none.

**Fix.** A leader or candidate sends nothing that can be acknowledged to a voter's process that it has first seen after its last confirmation. A pre-vote confirms, and so does a majority of the other voters
that answers a probe. Without such a majority the leader steps down. Frames are bound to the process that the driver has last heard, so no queued message reaches a successor.

| Option | Verdict, by reasoning |
|---|---|
| Count the ticks of a pause | A partition shorter than the quorum timeout has the same effect, and timeouts must decide only availability |
| Ignore the restarted voter's answers | It would still get heartbeats, become ready, and validate deleted hits together with the leader |
| Confirm through ReadIndex | That needs a commit in the leader's term, for which the restarted voter may be the only one with space |

**A wrong guess.** The first version had no timeout, since a voter that answers heartbeats would answer a probe. One with a hung disk held that answer behind its vote, and the shard stopped. An existing test caught it.

## The report's leads

| Lead | Result |
|---|---|
| A node listens only after it has read its log, so its peers take it for stopped | Reproduced, and fixed: it listens first. An election that depends on a restarted voter now waits for that read |
| A snapshot reuses a diverged replica's files | The second gap above |
| `commit_batch` continues after fenced lines | No wrong answer. A frozen shard refuses a whole entry, so only retired shards return fenced lines beside others, and they apply nothing. `lines_of_a_retry_apply_in_order_although_a_switch_is_aborted_between_its_parts` passed without any change. By reading, a retry's line can still be `outcome_unknown` after a refused one, because an earlier attempt may have applied it |

## Tests

The tests are in `multiraft/tests/cluster/divergence.rs`. The simulator has the ending `check_diverged_logs` and the sequence `RollbackBesidePausedLeader`.

With one fix reverted, plain seeds from 520000 on failed as follows. A seed names the same run only on the commit of the fix.

| Reverted | Failing seeds | Check |
|---|---|---|
| The random bits of terms | 520026, 520042 and 520080, of the first 87 | `divergence` |
| The confirmation before a restarted voter is used | 520004 and 520037, of the first 40 | `WriteOrder` |
| [The jump after a start on copies](numeric-if-version-after-rollback.md) | 520021, 520033 and 520035, of the first 43 | `rollback` |

The tests of `divergence.rs` fail too if the term history or the early listening is reverted. The first version of the paused leader's test passed without its fix: a simulated partition holds frames, and those deposed the leader. It now loses them.

`malformed_frames_are_dropped` now leaves out two bytes. With other random numbers, its input had formed a valid `Removed` message.
