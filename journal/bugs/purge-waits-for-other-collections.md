# A purge waited for replicas of other collections, and then pinned the WAL

**Found by** a model that tested the operator's tasks, and wrote none of the code.

**Symptom.** Beside a damaged replica or a full follower of one collection, the purge of every other collection timed out. After
such a purge beside a damaged replica, no WAL segment was released again, until the disk was full.

**Cause.** A purge truncates the WAL that all groups share. It waited for the checkpoint of a damaged replica, which never comes, and
meanwhile forbade copying that replica's entries forward. It also kept every entry that a live follower lacked.

**Fix.** A purge skips damaged replicas, whose entries are copied as without a purge; it fails if one belongs to the purged collection.
It waits 2 s for lagging followers, and then compacts their entries.

**Tests.** `a_damaged_replica_of_another_group_blocks_neither_a_purge_nor_the_wal` and
`a_full_follower_of_another_group_does_not_block_a_purge`.

**Cost.** A follower that lags by more than 2 s during a purge catches up from a snapshot.

**Independent test.** A model that did not write the fix filled a follower's disk with one collection. Another collection's purge took
under 3 s, but [that of the same collection timed out](full-follower-blocks-purge.md).
