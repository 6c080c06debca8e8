# `--exclude-tenant` finished a wider restore, and `--keep` deleted the tenant's only backup

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A whole restore was killed, and `restore --merge --exclude-tenant t0` restored the urgent tenants. The next `backup --keep 1` stored the
incomplete collection and deleted the complete backup.

**Cause.** Every restore without `--tenant` cleared all records of its collection. They did not say which tenants their command had excluded.

**Fix.** Both records hold the digests of those tenants. A restore clears a record only if it wrote all tenants of that record, and else says so.

**Test.** `test_restore_without_a_tenant_finishes_no_restore_of_that_tenant`, which failed before.

**Cost.** A field in the metadata of version 3.

**Independent test.** A model that wrote none of the fix merged with exclusions and limited keys, and found a regression. If the location excluded the tenant too,
both commands left it out, but the restore stayed unfinished. Such a tenant no longer counts, which
`test_restore_without_an_erased_tenant_finishes_a_whole_restore` shows.
