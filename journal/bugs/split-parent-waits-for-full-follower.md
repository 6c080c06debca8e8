# A full follower and a split's parent wait for each other

**Found by** a model that tested splits, and one that tested resource limits. Neither wrote any of the code.

**How it showed.** A follower was full and behind when its shard was split. After 60% or 95% of the documents were deleted, it stayed full, the health stayed yellow, and purges got 504.

**Cause,** from reading. The parent is released only once all replicas of both children are ready. The follower has no room for the children beside the parent's files, and the parent ignores purges until its release.

**Open:** no fix has been tried yet.

**Test.** `test_deletions_free_a_full_follower_after_a_split`, an expected failure.
