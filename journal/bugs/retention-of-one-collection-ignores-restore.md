# `backup --collection --keep` deleted the backup of an unfinished restore

**Found by** a model that tested the fixes of deletions, clients and commands, and wrote none of them.

**Symptom.** After an interrupted `restore --as old`, `--merge` could not continue.

**Cause.** Only the records of the collections that were backed up counted.

**Fix.** Any other record counts too, unless the cluster denies that its collection exists.

**Test.** `test_retention_spares_the_backup_of_an_unfinished_restore`.

**Cost.** If the API key may not see that collection, an abandoned restore keeps its backup until its record is deleted.

**Independent test.** A model that did not write the fix dropped the restore's collection and reused its name. The record then retained its backup in every
`backup --collection`. It now counts only for the same collection (`test_retention_ignores_an_unfinished_restore_to_a_replaced_collection`).
