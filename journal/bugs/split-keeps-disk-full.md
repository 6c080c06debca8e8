# After a split, deletions do not free a full disk

**Found by** a model that tested splits, and one that reviewed the code. Neither wrote any of the code.

**How it showed.** A shard that filled disks of 1 GiB was split, and 30% or 80% of its documents were deleted. Writes kept getting 507, and purges 504. A green cluster with disks of 1.3 times its data got there too.

**Cause,** from reading. The children share their segments through hard links, so one child's rewrite frees nothing. The budget admits each rewrite as if it freed its input, and the first ones use up the room for all later ones. A requested split checks no space, and an automatic one only the leader's.

**Fix.** [The admission of a split](../design/split-admission.md) reserves the parent's size on a majority, and otherwise refuses with 507. A shared file counts as no garbage, and its rewrite leaves the reserve.

**Tests.** `test_deletions_free_a_full_disk_after_a_split`, `rewrite_of_a_shared_file_is_committed_space_and_leaves_the_reserve`, and the scenarios of `split_admission.rs`. Every simulated run ends with a check that no node holds a reservation.

**Cost.** A shard that fills more than about 45% of its disks no longer splits. Some of those splits used to succeed.
