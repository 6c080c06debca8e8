# A restore under a dropped collection's name lets `--keep` delete its backups

**Found by** a model that tested the fixes of backups, and wrote none of them.

**Symptom.** After `restore --collection other --as dropped`, `backup --keep` counts and deletes the backups of the
earlier collection `dropped`.

**Cause.** A restored collection does not record which backup it came from, so every one continues the backups of its
name.

**Open.** No fix was tried. It needs that record in the cluster's metadata. Counting every restored collection as new
would keep all earlier backups for good, with their erased tenants.

**Test.** `tests/known_issues/test_backup_retention.py`, which is expected to fail.
