# A follower without space for its snapshot reports no full disk

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** A shard outgrew a stopped node's disk. After its start, that replica stayed `recovering`, and the health gave only `reduced_redundancy`.

**Cause,** from reading. A snapshot that does not fit prolongs the state of a full disk, but does not begin it.

**Open:** no fix has been tried yet.

**Test.** `test_health_names_the_disk_of_a_follower_without_space_for_a_snapshot`, an expected failure.
