# A restore to another cluster that starts over leaves a record, which retains its backup

**Found by** a model that tested the fixes of interrupted restores, and wrote none of them.

**Symptom.** An incomplete collection was dropped and restored again. The source's `--keep` kept sparing the backup, and printing the first attempt's record.

**Cause.** The source [spares the backup of each such record](retention-ignores-restore-to-other-cluster.md). The second attempt cannot clear it,
because it looks like the record of a running restore to a third cluster.

**Test.** `test_retention_resumes_after_a_restore_to_another_cluster_has_started_over`, an expected failure.

**Ended by** [the restore job](rule-restore.md). Its tests are in `tests/test_restore_jobs.py`.
