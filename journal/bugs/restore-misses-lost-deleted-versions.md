# `restore` misses the loss of deleted versions on a shard without documents

**Found by** a model that tested the fixes of interrupted restores, and wrote none of them.

**Symptom.** A collection had only 100 deletions with external versions. `recover` ran after their import, and the restore exited with 0. 33 were lost.

**Cause.** Only the tokens of documents [reveal a recovery](restore-misses-forced-recovery.md). A fix needs tokens from the import.

**Test.** `test_restore_without_documents_notices_the_loss_of_deleted_versions`, an expected failure.

**Ended by** [the restore job](rule-restore.md). Its tests are in `tests/test_restore_jobs.py`.
