# A drop during a slow split never finishes

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** A collection was dropped while slow syncs delayed its split. With fast disks again and all nodes running, its name could not be created for all 40 s tried.

**Cause.** The metadata routes to children that do not exist yet. The drop then commits in the parent, which forbids their derivation, and waits for those children forever.

**Fix.** A drop commits in the live shards first, and only then in their parents. See [the handover](../design/split-handover.md).

**Test.** `test_drop_during_a_slow_split_finishes`.
