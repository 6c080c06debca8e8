# A node that missed a split could not complete the children's majorities on a small disk

**Found by** a model that tested [the removal of parents](../design/split-parent-removal.md), which caused both cases. It wrote none of the code.

**How it showed.** A node whose disk could not hold a shard twice was down during its split. It returned, and another node failed. One child then had no leader, with 72 of 115 MiB free.
A drop at that moment never finished.

**Cause.** The node's snapshot of a child needed the headroom of a new replica, although it replaces the parent that had fitted. In a dropping collection, no node deleted a parent, so no snapshot fitted.

**Fix.** A snapshot for a voter whose vote a candidate asks for counts as a repair, which may use the reserve. In a dropping collection, a node deletes a parent whose missing descendants all have a snapshot that does not fit.

**Test.** `test_node_that_missed_a_split_completes_the_majorities_on_a_small_disk` and `test_drop_finishes_with_a_node_that_missed_a_split_and_has_a_small_disk`.

**What remains.** [A child that has not been rewritten](missed-splits-multiply-snapshots.md) has a snapshot of its parent's size, whose files the node links if it has them.
