# `--keep` deleted the backup of an unfinished restore

**Found by** a model that tested the fixes of backups and re-embedding, and wrote none of them.

**Symptom.** After an interrupted `restore --as old`, a scheduled `backup --keep` deleted the backup that the restore
read. `--merge` could not continue.

**Cause.** The record of the restore protected only the backups of the new name.

**Fix.** `--keep` spares the backup of each restore whose collection it left out. Sparing those of all records was
rejected: an abandoned restore into another cluster would keep a backup, and its erased tenants, without any message. So
a backup whose cluster or `--collection` lacks the restored collection still deleted as `--keep` says, until
[a later fix](retention-ignores-restore-to-other-cluster.md).

**Test.** `test_retention_spares_the_backup_of_an_unfinished_restore`.

**Cost.** One more backup is kept while `backup` reports the restore.

**Independent test.** A model that did not write the fix confirmed it, and found [the same loss with
`--collection`](retention-of-one-collection-ignores-restore.md).
