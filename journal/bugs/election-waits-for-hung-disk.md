# After a restart, a healthy majority waits for a hung disk

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** One node's disk hung, and the other two served. One of those restarted, and 4 of 6 shards had no leader for all 40 s tried.

**Cause.** After a restart, the rollback guard awaits the answer of every running voter, without a timeout. That answer needs the voter's disk, although its last term and index are in memory.

**Fix.** A candidate asks each awaited voter where its log ends, and stops waiting for one whose log is no newer than its own (`log_reports.rs` of `multiraft`). The voter answers from memory, on a connection of its own,
without a handshake. Each message has at most 20 groups, and so fits a TCP segment of 536 bytes.

- A report counts only for a majority whose processes already ran when it was requested. A voter that restarts later may have lost entries that the reporter received afterward.
- A voter that grants a pre-vote also asks, and no longer names a voter whose log is older. That covers a candidate which does not reach the faulty node at all.
- The election of term 0 now waits too. [Earlier attempts](rule-vote.md) had not shown a loss there, because a watermark exposed the rollback first. A hung disk sends no watermark. Only a voter that has not started its replicas is passed over
  at term 0, as before, since a long start-up would otherwise stop every creation.

The ported test showed a second cause. If the hung node still led a shard, it could not greet the restarted node, and its heartbeats kept the third from voting. Such a leader now steps down when it is asked for its log.

**Tests.** `test_majority_serves_after_a_restart_beside_a_hung_disk`, and `faulty_voters.rs` of `multiraft`. That also shows that a newer log still blocks, also at term 0. The tests of rolled-back disks are unchanged.

**Cost.** It needs cluster version 5. A new shard's first election waits up to 1.5 s for a voter that has just been paused or cut off.

**Limits.** The election still waits for [some newer logs](election-waits-for-uncommitted-write.md), for a voter that cannot be dialed, and, with TLS, for one whose links drop a TLS handshake.

**What its tester found.** A model that wrote none of the fix rolled a disk back to before a split or a drop, beside a hung node that had since deleted that replica. The hung node reported an empty log, so the old group
elected a leader, served stale reads and lost a write. A deleted replica now counts as newer than any candidate (`a_deleted_replica_on_a_hung_disk_counts_as_newer`). Only its answer over a lane ends the wait, and
that follows a handshake, which exposes the rollback.

A voter [whose disk hangs during its start-up](election-waits-for-hung-start.md) reports too.

**Still open: a voter that cannot be dialed.** It shows that it runs only by its own handshake requests, and a block-level clone with its settings sends the same ones. A report that it pushed could
therefore be the clone's, and end the wait for the original. A safe fix would await a report from each boot that sends such requests, over connections that the voter opens. That was not built.
`test_majority_serves_after_a_restart_beside_a_voter_that_cannot_be_dialed` is the expected failure.
