# A follower without space for its snapshot reports no full disk

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** A shard outgrew a stopped node's disk. After its start, that replica stayed `recovering`, and the health gave only `reduced_redundancy`.

**Cause,** from reading. A snapshot that does not fit prolongs the state of a full disk, but does not begin it.

**Fix.** The health reports `disk_full` with the node and the shards. Below version 5, only that node's own answer has the reason. The disk does not count as full, which would refuse the bulk writes of the shards that fit.
The source of a declined snapshot removes deleted data early, as it does for a full follower, so deletions make the snapshot fit.

**Tests.** `test_health_names_the_disk_of_a_follower_without_space_for_a_snapshot`, which was an expected failure, and `deletions_shrink_a_snapshot_that_does_not_fit`.

**Cost.** While a snapshot does not fit, its shard is rewritten at 1/32 of garbage.
