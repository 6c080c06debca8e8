# After a split, deletions do not free a full disk

**Found by** a model that tested splits, and one that reviewed the code. Neither wrote any of the code.

**How it showed.** A shard that filled disks of 1 GiB was split, and 30% or 80% of its documents were deleted. Writes kept getting 507, and purges 504. A green cluster with disks of 1.3 times its data got there too.

**Cause,** from reading. The children share their segments through hard links, so one child's rewrite frees nothing. The budget admits each rewrite as if it freed its input, and the first ones use up the room for all later ones. A requested split checks no space, and an automatic one only the leader's.

**Open:** no fix has been tried yet.

**Test.** `test_deletions_free_a_full_disk_after_a_split`, an expected failure.
