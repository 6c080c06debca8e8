# After a restore of one tenant, `--keep` deleted the other tenants' backups

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** One tenant of a dropped collection was restored under its name. Two scheduled backups later, the only backup of the nine others was gone.

**Cause.** Every restored collection continued the backups of its source.

**Fix.** One that `--tenant` or `--exclude-tenant` creates gets a random source, so it begins a series of its own. Cluster versions 1 and 2 record no
restore, and keep the bug.

**Test.** `test_retention_spares_the_tenants_that_a_restore_left_out`, which failed before.

**Cost.** The dropped collection's backups stay until an operator deletes them, even if the other tenants are restored later.

**Independent test.** A model that wrote none of the fix followed partial restores with reindexes, further restores and `--full`. The full backup
survived `--keep 1` in all 14 cases. Restoring the other tenants needs `--backup`, since the newest backup is the partial collection's.
