# A restore that stopped between collections can continue with a newer backup

**Found by** a model that tested the fixes of interrupted restores, and wrote none of them.

**Symptom.** A new cluster refused the second of two collections. The source deleted a document and ran `backup --keep 1`. `--merge` wrote the new
backup over the old one's documents, so the deleted one stayed, and exited with 0.

**Cause.** The [record of a whole restore](continued-restore-omits-refused-collection.md) identifies no cluster. So `--keep` does not spare its
backup, without which it is ignored, and any restore to a cluster that has all of its collections clears it.

**Test.** `test_continued_restore_mixes_no_backups_after_a_command_on_its_source`, an expected failure.

**Ended by** [the restore job](rule-restore.md). Its tests are in `tests/test_restore_jobs.py`.
