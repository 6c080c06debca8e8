# The console shows a restarted node's replicas as moving

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** After a node's restart, its shards were shown as moving, although none moved.

**Cause,** from reading. `classifyShard` takes every recovering replica for a move.

**Open:** no fix has been tried yet.

**Test.** `test_recovering_replica_of_a_restarted_node_is_not_shown_as_moving`, an expected failure.
