# A continued restore succeeded without a collection that its first attempt could not create

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** The cluster refused one of two collections, and a scheduled backup stored the other. The same restore with `--merge` took that backup and exited with 0.

**Cause.** Only a collection that exists had a record.

**Fix.** A restore of a whole backup records its id in the location, until all of its collections exist or another whole restore succeeds. If one is
missing, `--merge` of a newer backup names it and asks for `--backup`. Selecting the recorded backup was rejected: the record cannot identify its cluster,
so an abandoned restore would write an old backup over another cluster's documents. A read-only location has no such record.

**Test.** `test_continued_restore_omits_no_refused_collection`, which failed before. The read-only case is an expected failure in `test_interrupted_restores.py`.

**Cost.** Two uploads for each restore of several collections. After an abandoned restore, another cluster that lacks one of its collections needs `--backup` once.

**Independent test.** A model that wrote none of the fix saw no refusal of an ordinary restore, and both earlier releases' `backup` and `check-backup`
accept the location. It found that [commands on the source end the protection](whole-restore-record-is-lost.md).

**Ended by** [the restore job](rule-restore.md). Its tests are in `tests/test_restore_jobs.py`.
