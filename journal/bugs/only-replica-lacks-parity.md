# The metadata, and a collection that was changed to one replica, had no parity

**Found by** a model that reviewed the design, and reproduced by another. Neither wrote any of the code.

**Symptom.** One flipped byte of a one-node cluster's metadata file stopped every collection. So did one of a segment, for its shard,
after `PATCH C {"replicas": 1}`.

**Cause.** Parity followed the replica count in a shard's descriptor, which never changes, and the metadata never had any.

**Fix.** From version 3 on, the metadata file always has parity, and a shard's new files have it while its configuration's target has
one voter. Around that change replicas may build one segment in both forms, so they do not compare segments with added parity.
Files from before the change at first kept none. A replica now rewrites its segments by itself, with their deleted rows, so that the
layout stays a function of the log. The next checkpoint rewrites the other files.

**Tests.** `a_damaged_block_of_the_file_is_repaired`, `files_have_parity_after_a_change_to_one_replica`,
`earlier_files_get_parity_after_a_change_to_one_replica` and `test_files_from_before_a_change_to_one_replica_are_repaired`.

**Cost.** 0.8% and at most two blocks for each such file, and one rewrite of the shard after the change.

**Independent test.** A model that did not write the fix changed the replica count between 1, 2 and 3 under load. No replica was reported
as diverged, and no write was lost. It damaged no file after such a change.

**Independent test.** A model that did not write the rewrite of earlier files killed all nodes just after a change to one replica. Fifteen
seconds after their restart it flipped a byte in each of 32 segment and chunk files. Parity repaired all of them.
