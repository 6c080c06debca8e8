# A quarantine left no space to rebuild its node

**Found by** a model that tested storage faults, and wrote none of the code.

**Symptom.** After one damaged WAL byte, a node with 600 MB of data on a disk of 1 GiB never became ready, and bulk writes got 507.

**Cause.** The quarantine kept its space, and was to be deleted "once the cluster is healthy", which needed that space.

**Fix.** When the disk has no headroom or refuses a reservation, the node deletes the quarantined files of each shard that has a majority and
never had a forced recovery: such a shard has every entry that the old disk acknowledged. It deletes the whole quarantine only if that holds
for all shards, and nothing after a forced recovery of the metadata. A shard of two replicas has no majority before its rebuild. There, a
snapshot that the survivor is offering is the evidence, since only a current survivor begins a rebuild.

The first version also deleted the quarantine of an earlier cluster, as a reviewing model saw. A quarantine's name now ends with its
cluster's id, and one with another id or none is never deleted.

**Tests.** `quarantine_is_removed_for_lack_of_space_except_for_a_last_copy` and `a_quarantine_of_another_or_an_unknown_cluster_is_never_removed`.
For two replicas, `test_quarantine_leaves_space_to_rebuild_one_of_two_replicas`. Its first set-up left the data in memtables, on a disk that was too
small for their segments even without a quarantine. It now builds the segments first, and asserts the same.

**Cost.** On a small disk the quarantine may be gone before anybody has examined it.

**Independent test.** A model that wrote none of the fix quarantined nodes with two and three replicas on nearly full disks, also with a crash during
the rebuild. Each was rebuilt, and the quarantined segment of a one-replica shard stayed.
