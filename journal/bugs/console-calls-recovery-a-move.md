# The console shows a restarted node's replicas as moving

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** After a node's restart, its shards were shown as moving, although none moved.

**Cause.** `classifyShard` takes every recovering replica for a move.

**Fix.** The replicas' states cannot tell the two apart, so `GET C/shards` has `"transition": "moving"` from the metadata. Any other shard with a recovering replica is shown as recovering.

**Test.** `test_recovering_replica_of_a_restarted_node_is_not_shown_as_moving` and `test_shard_is_listed_as_moving_only_until_its_move_ends`, which failed before.

**Cost.** None.
