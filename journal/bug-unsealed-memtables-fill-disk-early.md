# Many small shards make a disk count as full early (open)

**Found by** a model that tested the storage fixes, and wrote none of them.

**Symptom.** A bulk load of texts with few terms into 64 shards got 507 after 530 MB, on a disk of 1 GiB with 394 MiB free. The second
release stopped at 535 MB. With 8 shards, 750 MB were loaded and overwritten twice.

**Cause.** By the code, the headroom counts a memtable as 7/4 of its size, which such a text does not need. Only the log seals a memtable,
at up to 16 MiB, so the estimate is never corrected.

**Not fixed.** No fix was attempted. An earlier seal must be equal on all replicas, and a lower estimate would take the reserve for other
texts.

**Test.** `test_small_shards_can_use_two_thirds_of_a_disk` is an expected failure.
