# A few single writes kept a disk without headroom from counting as full

**Found by** a model that tested the operator's tasks, and wrote none of the code.

**Symptom.** A reindex that did not fit on one node stopped at 90% and was never cancelled. Bulk writes of other collections got 429, and health was green.

**Cause.** Five writes per second caused checkpoints, and each counted as work that frees space.

**Fix.** A disk is also full after 10 s with neither headroom nor a large build.

**Test.** `checkpoints_that_free_too_little_do_not_keep_a_disk_throttled`.

**Cost.** If checkpoints take longer than that to restore any headroom, bulk writes get 507 instead of 429 meanwhile.

**Independent test.** A model that did not write the fix loaded 750 MB onto a disk of 1 GiB, and overwrote it with bulk and single writes.
No write got 507. It did not repeat the reindex.
