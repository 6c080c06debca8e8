# Many small shards made a disk count as full early

**Found by** a model that tested the storage fixes, and wrote none of them.

**Symptom.** A bulk load of texts with few terms into 64 shards got 507 after 530 MB, on a disk of 1 GiB with 394 MiB free. The second
release stopped at 535 MB. With 8 shards, 750 MB were loaded and overwritten twice.

**Cause.** By the code, the headroom counts a memtable as 7/4 of its size, which such a text does not need. Only the log seals a memtable,
at up to 16 MiB, so the estimate is never corrected.

**Fix.** A node that is short of space but not yet full, and has no garbage to remove, proposes a compaction of the shard with the largest
memtable. The log makes the seal equal on all replicas, and the segment replaces the estimate. A lower estimate would have taken the reserve
for other texts.

**Test.** `test_small_shards_can_use_two_thirds_of_a_disk`.

**Cost.** Nearly full disks build smaller segments, and merge more. Memtables below 1/16 of a margin keep their estimate, so several hundred
shards can still make a small disk count as full somewhat early.

**Independent test.** A model that wrote none of the fix filled a disk of 1 GiB with 32, 64, 128 and 256 shards, also on a node with peers. It took
917, 907, 848 and 639 MB, and bulk writes resumed after deletions.
