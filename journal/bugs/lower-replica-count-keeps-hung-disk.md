# A lower replica count kept the replica on a hung disk

**Found by:** a model that checked histories under faults, and wrote none of the code.

**Symptom.** After a change from 3 to 2 replicas beside a hung disk, 2 of 6 shards had no leader.

**Cause.** The planner preferred only down nodes for the removal, and an idle shard's leader takes a hung follower for
caught up.

**Fix.** After down nodes, the planner prefers those that report a slow or full disk, or a shutdown.

**Test.** `lower_replica_count_removes_the_replicas_on_a_hung_disk`.

**Cost.** A disk that has hung for only a second or two is not known to be slow yet.

**Independent test.** A model that wrote none of the fix lowered the counts 3 and 5 beside frozen file systems. Under writes, every shard kept
serving. It found that [a disk that hangs while idle](lower-replica-count-keeps-idle-hung-disk.md) still stopped shards.
