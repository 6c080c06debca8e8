# `--keep` deleted the backup of an unfinished restore to another cluster

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A restore to a new cluster was killed. The old cluster's `backup --keep 1` deleted its backup, and `--merge` failed.

**Cause.** A record counted only in the cluster of its collection. The API has no cluster id, so another cluster's collection looked like a dropped one.

**Fix.** The record also identifies the collection that was backed up, unless the target cluster has one of that name beside the restored one. A cluster
that has the identified collection spares the backup, and prints the record's file. Sparing the backups of all records was rejected: dropping a
half-restored collection would keep its backup for good.

**Test.** `test_retention_spares_the_backup_of_an_unfinished_restore_to_another_cluster`, which failed before. The case of a collection
of the original name is an expected failure in `test_interrupted_restores.py`.

**Cost.** An abandoned restore to another cluster keeps one backup, with its erased tenants, until the record is deleted.

**Independent test.** A model that wrote none of the fix continued restores after the source's `--keep 1`, between all pairs of both earlier releases and
cluster versions 1 to 3. All succeeded. Two records outlived a complete restore, and so kept its backup: that of a command
[killed during creation](creation-record-outlives-restore.md), and that of a [dropped first attempt](restarted-restore-retains-backup.md).

**Ended by** [the restore job](rule-restore.md). Its tests are in `tests/test_restore_jobs.py`.
