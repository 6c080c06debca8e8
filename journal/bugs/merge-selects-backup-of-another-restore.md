# `restore --merge` took an old backup for all collections

**Found by** a model that tested the fixes of backups and re-embedding, and wrote none of them.

**Symptom.** After a failed `restore --collection a --backup 1`, `restore --merge` wrote backup 1 instead of the newest
into every collection. The error of `backup` recommended that command.

**Cause.** Any unfinished restore selected the backup, also a narrower one.

**Fix.** A record selects the backup only for a restore that is no wider in collections and tenants. The error says to
repeat the restore's own command.

**Test.** `test_unfinished_restore_of_one_collection_selects_no_backup_for_others`.

**Cost.** None.

**Independent test.** A model that wrote none of the fix mixed interrupted restores of collections and tenants with their continuations and with
`restore --merge` of all collections, in 30 random sequences. Each restore wrote the expected backup.
