# A removed replica deletes its successor's snapshot

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** A restarted node was still opening a removed replica when it received a new one of the same shard. It reported damage, and fetched the snapshot again. No data was lost.

**Cause,** from reading. The fetch does not wait for the old replica's applier. That applier takes the received files, whose names equal its own, and its directory is then deleted with them.

**Open:** no fix has been tried yet.

**Test.** `test_removed_replica_leaves_the_snapshot_of_its_successor`, an expected failure.
