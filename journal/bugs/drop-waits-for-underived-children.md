# A drop during a slow split never finishes

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** A collection was dropped while slow syncs delayed its split. With fast disks again and all nodes running, its name could not be created for all 40 s tried.

**Cause,** from reading. The metadata routes to children that do not exist yet. The drop then commits in the parent, which forbids their derivation, and waits for those children forever.

**Open:** no fix has been tried yet.

**Test.** `test_drop_during_a_slow_split_finishes`, an expected failure.
