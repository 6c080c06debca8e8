# A reindex or a higher replica count took all disk space or memory

**Found by** a model that reviewed the design, and wrote none of the code.

**Symptom.** The reindex stayed in `copying` while other collections got 507. `PATCH` reserved 79 of 32 MiB.

**Cause.** Neither request had the check, and a copier retried a full disk forever.

**Fix.** `PATCH` has the memory check of a creation. The node that receives a reindex estimates its part of the copy. For the other
nodes and for later growth, a copier cancels the reindex after 3 s of `disk_full`, and logs why. From version 3 on, the metadata
records the cause too, which the command and the Python client report (`test_reindex_that_a_full_disk_cancels_names_the_cause`).

**Tests.** `a_reindex_that_does_not_fit_is_cancelled_or_refused`, `test_replica_count_without_memory_is_refused`.

**Cost.** A disk that fills for another reason also cancels a reindex.

**Independent test.** A model that did not write the fix requested a reindex on full disks after upgrades from both releases, and got a 507
that names the cause.
