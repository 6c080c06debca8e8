# The Raft library and its driver

## Problem

A node runs 17 to 512 groups, and the simulator must replay any run from a seed. So the consensus core has to be cheap
when idle, do no I/O of its own, and leave the log and the network to the node, which shares them between groups.

## Options

Prototype measurements: 3 × 512 replicas in memory, one thread, 1 KiB entries. Only openraft's figures include task
scheduling.

| | `raft` 0.7.0 (raft-rs) | `openraft` 0.10.2 |
|---|---|---|
| Proposals per CPU-second, 1 in flight per group | 54,000–133,000 | 3,500–4,800 |
| The same, 16 in flight | 225,000–373,000 | 44,000–64,000 |
| Idle with 100 ms heartbeats | 2.2–2.5% of a core | 37% |
| I/O | None | Its own tasks and timers |
| Maintenance | Released in 2023; two fixes unreleased; advisories against `protobuf` and `fxhash` | Current |

raft-rs won on cost and on determinism. A core of our own was not built: TiKV has run raft-rs's voting, log matching and
joint consensus for years, and those are the parts where a mistake loses data.

## How little of it is used

The first plan was the usual `RawNode` loop with ticks. Reading the source changed that. The driver calls `Raft` directly
and never ticks it:

- `Ready` must return committed entries synchronously, so all of them would have to stay in memory or be read on the
  driver thread. Now the applier takes them from a tail that hit validation needs anyway.
- Ticks draw timeouts from a thread-local generator, and cost time per group.
- Its snapshot message assumes that the state arrives with the message ([snapshots](snapshots.md)).

The price is that retransmission, the quorum check, the transfer timeout and the rule for holding messages until a sync
are ours. That rule is stricter than the library's in one place. The library lets a leader send before its own sync. A sole
voter becomes leader without waiting for its term to be durable, so after a crash it could lead the same term again and
give a learner two different entries at one position. Here no message of the library leaves before the term is durable.

## The known hazards

| Hazard | Answer |
|---|---|
| An empty replica panics on a heartbeat, or votes and loses committed entries | Replica ids are bound to disks. Our heartbeat carries the commit index with its term, and a follower commits only if it has that entry |
| Equal ReadIndex contexts let a deposed leader read stale data | The leader numbers contexts within its term |
| An unapplied configuration entry blocks campaigning | The driver applies configurations at commit. The library's applied index is the last entry handed to the applier, so a slow index never delays an election |
| Learners vote, a leader without a majority accepts proposals, followers forward them | A learner's vote counts only once it is a voter. The group refuses before appending, and never forwards |
| Random timeouts make runs differ | No ticks |
| An unbounded scan at a campaign; the next index can fall below the matched one | The scanned range is nearly empty, for the reason above. The next index is clamped after each response |
| `protoc` is needed on Apple Silicon | A build requirement |

`crates/replication/multiraft/tests/cluster/hazards.rs` covers the first six. Removing the clamp fails no test, because the follower's
next answer repairs the index; it stays because it costs one line.

Three more turned up in the source. A probe that confirms the matched index leaves the follower in the probe state for
good. A probe carries a whole entry, up to 64 MiB, on every repetition, so larger probes are sent empty. And winning an
election asserts that the log is durable, so a replica does not campaign before it is.

## One log for all groups

A group's term, vote, descriptor and checkpoint are one WAL record, not a file. Creating 512 groups on three nodes takes
about 0.1 s, since it is a few batches. To release a segment, the driver writes the records of idle groups again, and also
entries that cannot commit. A first design took replay's rule to be "an entry truncates what follows it"; a rewritten
entry would then have dropped acknowledged ones. Replay now truncates only on a different term. Rewriting also needs a
brake: if the records together exceed the retained size, each rewrite would cause the next.

## Bugs found by tests and review

| Bug | Found by |
|---|---|
| A frame on a second connection, arriving after the first had closed, revived a dead leader: 417 ms instead of 100 | Failover test |
| A new replica answered a heartbeat and lost power before its creation was durable. The leader never offered it a snapshot again | Random faults, 1 seed in 600 |
| A heartbeat for a replica on a node's other disk could delete the replica on this one | Review |
| A removed voter deleted itself while the end of the joint configuration was committed only in memory. After a power loss the group needed its vote | Whole-cluster simulator |
| A transient error when creating a directory marked a replica as damaged for good | Whole-cluster simulator |
| Followers ignored the pre-votes of their own former leader for 1 s | Whole-cluster simulator |
| Full disks left a shard without a leader, and its writes got `no_quorum` instead of `disk_full` | Fault test on real processes |
| A node that resumed from a long pause refused writes as `no_quorum` until it had reconnected | Pause benchmark |
