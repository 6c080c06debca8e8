# A restore under a dropped collection's name lets `--keep` delete its backups

**Found by** a model that tested the fixes of backups, and wrote none of them.

**Symptom.** After `restore --collection other --as dropped`, `backup --keep` counts and deletes the backups of the
earlier collection `dropped`.

**Cause.** A restored collection does not record which backup it came from, so every one continues the backups of its
name.

**Fix.** From cluster version 3 on, the metadata records the id of the collection that was backed up, and whether the restore has
finished. A restored collection continues the backups of its name only if one of them is of that collection. Counting every restored
collection as new was rejected: it would keep all earlier backups for good, with their erased tenants.

The same record fixes a second bug. A backup to another location, or after a restore from a read-only one, stored the half-restored
collection with status 0.

**Test.** `test_retention_spares_a_dropped_collection_whose_name_another_restore_takes` and
`test_backup_to_another_location_reports_an_unfinished_restore` in `tests/test_backup.py`.

**Cost.** Two metadata commands, a field of the manifest, the route `finish_restore`, and two more requests for each restore.

**Independent test.** A model that did not write the fix also reindexed the restored collection. The dropped one's backups stayed.
