# A full follower and a split's parent wait for each other

**Found by** a model that tested splits, and one that tested resource limits. Neither wrote any of the code.

**How it showed.** A follower was full and behind when its shard was split. After 60% or 95% of the documents were deleted, it stayed full, the health stayed yellow, and purges got 504.

**Cause,** from reading. The parent is released only once all replicas of both children are ready. The follower has no room for the children beside the parent's files, and the parent ignores purges until its release.

**Fix.** From version 5, [a split now leaves no parent](../design/split-parent-removal.md) once a *majority* of each child is ready. The follower deletes its own replica, and takes snapshots of the children.

**Test.** `test_deletions_free_a_full_follower_after_a_split`, and `full_follower_deletes_the_parent_of_a_split_and_catches_up`.
