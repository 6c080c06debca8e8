# A transient I/O error ended a node

**Found by** a model that fixed other storage faults. Another found the further cases by reading every path to an abort.

**Symptom.** One `EIO` from opening, renaming or writing a WAL file, or from the sync of a new segment, aborted the node.

**Cause.** The WAL took every error but a lack of space or descriptors for an unknown state of its files. That holds only for a sync.

**Fix.** The WAL returns the batch, which is retried every 100 ms. Before it writes again, it erases a partly written batch, and repeats a
rename that may have taken effect. Errors that last for a minute still abort, so that the cluster replaces the node. A segment whose sync
failed counts as damage: the replica is rebuilt from a peer, or from its last checkpoint and its log. No checkpoint names that file, so nothing
trusts it again; its test cuts the power afterward, with one and with three replicas.

**Tests.** `transient_errors_other_than_of_syncs_only_delay_appends`, `write_errors_that_last_for_a_minute_abort_the_process`,
`failed_sync_of_a_segment_reopens_the_replica_instead_of_ending_the_node` and `test_node_survives_errors_while_the_wal_opens_a_segment`.

**Cost.** A node whose disk has become read-only exits a minute later.

**Independent test.** A model that did not write the fix injected lasting and intermittent `EIO` into opens, writes, truncations, renames,
reads and the syncs of segments, on one and three nodes, between power losses and purges. Of about 145,000 checked writes none was lost.
