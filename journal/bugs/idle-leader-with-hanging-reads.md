# A leader whose reads hung kept a shard without writes

**Found by** a model that stressed the disks. The [first fix](leader-without-progress.md) left this case.

**Symptom.** Document reads failed through every node for as long as the leader's `pread` hung.

**Cause.** Only a stalled apply or a late append moved a leadership.

**Fix.** The disk numbers its pending reads. One that stays the oldest for 1 s makes the disk slow, so the node transfers its leaderships.

**Test.** `test_idle_shard_serves_documents_while_the_reads_of_its_leader_hang` in `tests/test_slow_disks.py`.

**Cost.** Each read from a file takes one process-wide lock twice, for an insertion and a removal in a set of at most one number per thread. That was not
measured apart. Hits in the block cache take none. Leaderships return 10 s after the last slow read, so a disk that stays bad delays reads again and again.

**Independent test.** A model that did not write the fix delayed every 30th read of two nodes by 1.3 s, and killed the third. Both counted as slow, and all writes and document reads still succeeded. Most searches then missed their deadline, as with b27c869.
