# Joined nodes receive empty parents instead of data

**Found by** a model that tested splits, and one that tested the replication core. Neither wrote any of the code.

**How it showed.** After three shards with one replica were split, a fourth node received none of the six children. With 12 split shards, three new nodes got 6 to 9 live replicas each, and the old ones kept 15 to 18.

**Cause,** from reading. The planner counts released parents as replicas, and moves the lowest group ids first, which are theirs.

**Fix.** Only live shards count as load, or move for it. From version 5, [a split now leaves no parent](../design/split-parent-removal.md).

**Test.** `test_joined_node_receives_a_live_shard_after_splits`.
