# A change to one replica removed the others before the remaining one had parity

**Found by** a model that reviewed the manual's limits, and wrote none of the code.

**How it showed.** One block of a segment was damaged directly after the change had ended, and the shard was lost. With one replica from the start, parity repairs it.

**Cause.** A replica learned that it was to be the only one from the entry that removed the others. Only then did it rewrite its files and mirror its log.

**Fix.** The leader first logs the target without a change of the members. The remaining voter rewrites its files, releases the log segments that have one copy, and
writes and verifies a checkpoint. Only then are the others removed. A cancelled change is logged too, which ends the mirroring.

- A build that began without parity is repeated, so that no such file appears after the check.
- A new replica that is to replace several first votes beside them.
- The log is released as for a purge, so a lagging follower of another group cannot delay the change for good.

**Tests.** `files_have_parity_before_the_other_replicas_are_removed`, `a_new_replica_votes_beside_the_others_before_it_becomes_the_only_one` and
`a_cancelled_change_to_one_replica_is_logged`.

**Cost.** The other replicas free their space only after one rewrite of the shard. When a node gets its first only replica, followers that lag behind it by over 2 s need a snapshot.

A full disk was at first exempt, which was [a bug](full-disk-keeps-one-replica-without-parity.md).

**Independent test.** A model that wrote none of the fix changed three and five replicas to one beside kills, pauses, cancellations, drains, emptied, damaged and full
disks and nodes of the second release. No write was lost, and parity repaired a damaged byte in each file directly after the change.
