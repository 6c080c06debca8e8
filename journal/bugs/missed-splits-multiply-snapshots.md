# A node that missed many splits receives an ancestor's files once for each child

**Found by** a model that tested [the removal of parents](../design/split-parent-removal.md). It wrote none of the code.

**How it showed.** A shard of 2,000 documents of 5 KB was split 63 times while a node was paused. Its 19 MiB of segments then filled that node's disk of 110 MiB. After another node's failure,
8 to 32 of the 64 shards had no leader. A purge frees the space.

**Cause,** from reading. A child only marks its sibling's rows as deleted, and the merge policy rewrites no segment with few deleted rows. So many children keep links to one file, and each snapshot copies it whole.

One split suffices if the other node fails at once: a child without a leader keeps its first checkpoint, which has all of the parent's files. A shard of 80 MiB then left one child without a leader on a disk of 115 MiB.

Letting such a snapshot [use the reserve](missed-split-on-small-disk.md) gave the first case leaders in 2 of 2 runs, but it still took 94 and 102 MiB.

**Fix.** A segment's name is the hash of its content. A fetch links and verifies each segment that another local group has, such as the parent or a sibling, instead of receiving it. A snapshot that a majority needs reserves no space
for those. Any other still needs the room for a copy, because the child has to rewrite the file later.

Links alone left the first case at 63 to 88 MiB in three runs, because four siblings fetch at once. A fetch therefore waits while another receives one of its files. It then took 33 to 36 MiB in three runs, against 89 MiB in one without the fix.

**Tests.** `test_node_that_missed_many_splits_stores_each_shared_segment_once`, and `test_node_that_missed_a_split_has_room_for_children_that_are_not_rewritten`, which failed in 2 of 6 runs without the fix.

**Cost.** A fetch compares its file names with those of all local checkpoints, in memory. A slow transfer delays the siblings that need the same file.
