# The record of a restore made later backups fail

**Found by** a model that tested the fixes of backups and re-embedding, and wrote none of them.

**Symptom.** After a restore with a mistyped `--tenant` and then the right one, `backup` left the collection out. After
a restore by root, `--keep` of another user failed before it deleted any object.

**Cause.** No restore finished the record of the mistyped tenant. `--keep` required the deletion of cleared records.

**Fix.** A restore looks for the tenant before it creates the collection. `--keep` ignores a failure to delete these
empty files.

**Test.** `test_restore_of_a_mistyped_tenant_blocks_no_backup` and
`test_restore_by_another_user_does_not_stop_retention`.

**Cost.** A tenant's restore into a new collection reads the chunks up to the tenant's first document twice.

**Independent test.** A model that wrote none of the fix mistyped tenants in 30 random sequences of backups and restores. That created no collection
and failed no backup. It did not try another user.
