# An abandoned merge made a tenant's restore take an old backup

**Found by** a model that tested the fixes of deletions, clients and commands, and wrote none of them.

**Symptom.** Three backups after a killed `restore --merge`, a restore of one tenant wrote the first backup over its documents.

**Cause.** The merge's record selected the backup of every narrower restore, and nothing reported the record.

**Fix.** If the collection had documents, a narrower restore needs `--backup`. `backup` prints each unfinished restore.

**Test.** `test_abandoned_merge_selects_no_backup_for_a_narrower_restore`.

**Cost.** The same command still continues with the old backup, however late.

**Independent test.** A model that did not write the fix tried wider and narrower restores. One with `--exclude-tenant` still took the old backup. The
record now says whether its command excluded tenants, though not which, and the same test covers that.
