# A second forced recovery reused the first one's epoch

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A shard's survivor was lost within 100 ms after `recover` had returned. The next recovery began the same epoch again, reused versions, and accepted a lost write's token.

**Cause.** Only the survivor knew the new epoch until its periodic report reached the metadata.

**First fix.** `recover` returns once the metadata has the epochs of the recovered shards. It waits at most 3 s, so that a shard without a leader cannot fail it.
`test_second_recovery_of_a_shard_begins_a_new_epoch` failed before. A model that wrote none of that fix reran the finder's script and 51 random recoveries, without a violation.
The bug remained if the survivor acknowledged a write and was lost before its report, while `recover` was still running.

**Second fix.** Before a group begins a new epoch, every running node adds that epoch and the survivor's disk to its *recovery record*, the file `recovery-record`.
The request fails if one of them does not answer. A later plan skips the epochs of the disks that no longer answer. The other disks report their replicas,
so a repeated request chooses the same epochs as before.

**Rejected.** Reporting the epoch to the metadata first would make the nodes delete the replicas that are to be kept. A separate reservation in the metadata
would be lost with a survivor that also has the only replica of the recovered metadata, and could not cover the metadata's own epoch.

**Tests.** `recovery_begins_a_new_epoch_if_the_survivor_was_lost_during_the_previous_one` failed before.
`recovery_begins_new_epochs_if_the_only_replica_of_the_recovered_metadata_was_lost` fails without the file. On five real nodes, whose survivor was killed as it
began its epoch and whose others then restarted, the next recovery reused the epoch in 0 of 4 trials, against 4 of 4 before.

**Cost.** A recovery takes up to one report interval longer, 0.1 s, and each of its steps one call and two syncs per node.

**Limits.** A node whose disk failed the write, or took over 1 s, answered with the record in its memory, [which reused an epoch too](recovery-continues-without-stored-record.md). Below cluster
version 3 no node writes the file. A record is gone once every node has lost both forms.

**Independent test of the second fix.** A model that wrote none of the fix killed another node during or right after each of 148 recoveries under writes, and recovered again, also
in mixed and held clusters of both releases, with rollbacks. No version was reused. In four runs, [no replica of the metadata remained](lost-survivor-leaves-no-metadata.md).
A damaged record file, a full disk or failing renames on one node prevented none of 15 further recoveries.
