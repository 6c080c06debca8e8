# A node that missed many splits receives an ancestor's files once for each child

**Found by** a model that tested [the removal of parents](../design/split-parent-removal.md). It wrote none of the code.

**How it showed.** A shard of 2,000 documents of 5 KB was split 63 times while a node was paused. Its 19 MiB of segments then filled that node's disk of 110 MiB. After another node's failure,
8 to 32 of the 64 shards had no leader. A purge frees the space.

**Cause,** from reading. A child only marks its sibling's rows as deleted, and the merge policy rewrites no segment with few deleted rows. So many children keep links to one file, and each snapshot copies it whole.

One split suffices if the other node fails at once: a child without a leader keeps its first checkpoint, which has all of the parent's files. A shard of 80 MiB then left one child without a leader on a disk of 115 MiB.

**Open.** Since such a snapshot [may use the reserve](missed-split-on-small-disk.md), the first case had leaders in 2 of 2 runs, but still took 94 and 102 MiB. No fix of the cause has been tried.

**Test.** `test_node_that_missed_a_split_has_room_for_children_that_are_not_rewritten`, an expected failure. It is not strict, because the rewrites may end before the node stops.
