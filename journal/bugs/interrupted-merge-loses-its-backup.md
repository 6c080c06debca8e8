# `--keep` deleted the backup of an interrupted `restore --merge`

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** After a killed restore and the scheduled `backup --keep 1`, the repeated restore exited with 0 and wrote 7,520 of 60,000
documents.

**Cause.** Only a restore that created its collection was recorded, and the record named the id that a reindex changes.

**Fix.** Every restore is recorded, with a token, which outlasts a reindex. Backups of a collection that had documents continue, because
the restore of one tenant must not stop those of all others.

**Test.** `test_interrupted_merge_keeps_and_continues_its_backup` in `tests/test_backup.py`.

**Cost.** Two more writes for a merge, and a tenant's restore reads the chunks up to its first document twice.

**Independent test.** A model that did not write the fix reran the finder's script, which passes, and found that [an abandoned merge misled
a later restore](abandoned-merge-selects-old-backup.md).
