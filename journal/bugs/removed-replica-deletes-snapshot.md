# A removed replica deletes its successor's snapshot

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** A restarted node was still opening a removed replica when it received a new one of the same shard. It reported damage, and fetched the snapshot again. No data was lost.

**Cause,** from reading. The fetch does not wait for the old replica's applier. That applier takes the received files, whose names equal its own, and its directory is then deleted with them.

**Fix.** Unless the group's state machine is open, a fetch starts only after every earlier task in the group's directory has ended. The links of a split or a recovery, and the removal of an abandoned transfer, queue behind those tasks too.

**Test.** `test_removed_replica_leaves_the_snapshot_of_its_successor`, which was an expected failure.

**Cost.** The new replica's transfer waits until the removed one has closed.
