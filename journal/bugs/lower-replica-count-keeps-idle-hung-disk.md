# A lower replica count stopped shards beside a disk that hung while idle

**Found by** a model that tested [an earlier fix](lower-replica-count-keeps-hung-disk.md), and wrote none of it. It also wrote this fix.

**Symptom.** One disk of three hung in an idle cluster, whose health stayed green. After a change to two replicas, 2 of 6 shards had no leader
until the disk returned. The second release did the same.

**Cause.** A node notices a hung disk only during an append, so the planner kept its replicas. The leader took the idle follower for caught up,
and entered a joint configuration that needed it.

**Fix.** Before it reduces the voters, a leader logs the target and waits until a majority of the remaining voters has stored that entry, as it
already did for a change to one replica. No format changes.

**Test.** The scenario `lower_replica_count_keeps_a_majority_beside_a_disk_that_hung_while_idle`, which failed before. On processes, the counts also fell
beside crashes and nodes of the second release, and drains ended beside nodes of both releases.

**Cost.** One more configuration entry for each removal of a voter. Such a shard keeps its extra replicas while the disk hangs.

**Independent test.** A model that wrote none of the fix lowered three and five replicas beside kills, pauses, drains, slow, full and emptied disks and nodes of the
second release. Each change ended, and no write was lost. It tried no hung disk.

Another such model lowered three to five replicas beside a disk that hung while idle. All shards accepted writes in 24 runs at cluster versions 2 and 3. In a mixed
cluster, shards that the second release led still stopped. It also made over 600 count changes, cancellations, drains and joins beside crashes, pauses, partitions
and hung or full disks, also with both earlier releases. None of over 130,000 acknowledged writes was lost.

It found one gap, which the second release has too. An idle node whose links drop large packets stores the small target, so a change to two replicas keeps it. Its
shards then stop at the first large write.
