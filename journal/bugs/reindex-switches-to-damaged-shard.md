# A reindex switched to a shard that was known to be damaged

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** The only replica of a new shard was damaged during the copy, and health was red. The reindex switched anyway, and erased the intact
source.

**Cause.** The copier took a read index as proof that a new shard has its documents. A damaged replica keeps its log and its vote, so it can lead and
give one. The removal of quarantined files relied on the same proof.

**Fix.** Both read a document from the leader instead. The reindex then waits until the replica is repaired or it is cancelled.

**Test.** `test_reindex_does_not_switch_to_a_damaged_shard`, which failed before. So did
`test_full_disk_keeps_the_quarantined_files_of_a_shard_whose_other_replicas_are_damaged`.

**Cost.** One call for each new shard, instead of one for each leader's node.

**Independent test.** A model that wrote none of the fix reran the case, and finished eight reindexes across a crash, with one and three replicas, tenants and a node of
the second release. Without the fix, a full disk deleted the quarantined files of a shard whose other replicas were damaged. With it, they stay.
