# `--keep` deletes the backup of an unfinished `restore --as` from a read-only location

**Found by** a model that tested the fixes of interrupted restores, and wrote none of them.

**Symptom.** `restore --as old` stopped beside the original collection. `backup --keep 1` deleted its backup, and `--merge` failed with "has no backup".

**Cause.** Retention reads only the location's records, although the cluster's record names the backup too.

**Test.** `test_retention_spares_the_backup_of_a_read_only_restore_under_another_name`, an expected failure.

**Ended by** [the restore job](rule-restore.md). Its tests are in `tests/test_restore_jobs.py`.
