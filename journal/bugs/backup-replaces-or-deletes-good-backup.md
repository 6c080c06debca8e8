# `backup` replaced or deleted a good backup

**Found by:** models that tested the operator's tools, and wrote none of the code.

**Symptom.** A scheduled backup stored a half-restored collection, and the continued restore ended with 863 of 20,000
documents and status 0. `--keep` deleted a dropped collection's backups once its name was reused. Nothing kept two
backups of a location apart.

**Cause.** A name was taken for a collection's identity, and no state said that a restore or backup was in progress.

**Fix.** A restore records its collection's id in the location until it is complete. A manifest records the backup at
which a new collection took a name. A backup holds a file lock, or a renewed lock object on S3.

A backup to another location, or after a restore from a read-only one, cannot see the record.

**Test.** `test_incomplete_restore_does_not_replace_its_backup`,
`test_retention_spares_a_dropped_collection_whose_name_is_reused` and `test_overlapping_backup_is_refused`.

**Cost.** A restore writes to the location. On S3, the backup after a killed one waits a minute.

**Independent test.** A model that did not write the fix combined failed restores, reused names and simultaneous backups
with `--keep`. It found bugs with [a reindex](retention-deletes-backups-after-reindex.md), [an unfinished restore's
backup](retention-deletes-backup-of-unfinished-restore.md),
[`--merge`](merge-selects-backup-of-another-restore.md), [the record](restore-record-fails-backups.md) and [a
restore under a dropped name](restore-under-dropped-name-ends-its-backups.md).
