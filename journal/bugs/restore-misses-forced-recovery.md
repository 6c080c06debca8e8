# `restore` reported success after a forced recovery had lost its writes

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** `recover` ran while a restore retried. The restore reported 120,000 documents, of which 80,062 existed, and `--keep 1` then deleted the complete backup.

**Cause.** The restore discarded the tokens of its writes.

**Fix.** It keeps them in a session, and has `resolve_tokens` check them after the last document. A refusal leaves the restore unfinished.
Nodes of earlier releases do not compare the epochs. The external versions of deleted documents yield no token, so they are imported again
before that check if the epoch of any token may be that of a recovery.

**Test.** `test_restore_notices_the_loss_of_its_writes` and `test_restore_imports_the_deleted_versions_that_a_recovery_lost`, which failed before.

**Cost.** One request for each collection. A merge into a restored, reindexed or recovered collection imports those versions twice.

**Independent test.** A model that wrote none of the fix saw no false refusal with limited keys, 1,024 shards, earlier releases, reindexes, or killed and
paused nodes. It found two gaps: [earlier collections](restore-misses-recovery-of-earlier-collection.md), and
[shards without documents](restore-misses-lost-deleted-versions.md).
