# Deletions got 507 while a large write took the reserve

**Found by** a model that tested the storage fixes, and wrote none of them.

**How it showed.** Another program filled a disk during a bulk write, and deletions got 507 for about 0.3 s.

**Cause.** A batch counts as queued until the driver learns that it is durable. A measurement in that time also misses its space on the disk, and so reported none free
until the next one.

**Fix.** The present length of the reserve file is a lower bound of the free space. While only a large batch in flight makes the log look exhausted, proposals wait for it.

**Test.** `a_deletion_is_accepted_while_a_write_takes_the_reserve_file`.

**Cost.** Such a deletion waits up to one tick longer than the batch.

**Independent test.** A model that wrote none of the fix filled a node's disk during bulk writes of 4 MB in four runs. All 1,398 deletions succeeded.
