# `--keep` deleted a dropped collection's backups after a reindex of its successor

**Found by** a model that tested the fixes of backups and re-embedding, and wrote none of them.

**Symptom.** A new collection took a dropped one's name, and was reindexed before its first backup. `--keep` then
counted and deleted the dropped one's backups.

**Cause.** Every collection after epoch 0 passed for a reindex or a restore of the earlier one.

**Fix.** An export says `is_since_unrelated` if the collection was never restored and has not issued `since`. A node of
an earlier release does not say so. A restored collection still continues the backups of its name, whichever backup it
came from.

**Test.** `test_retention_tells_a_reindexed_restore_from_a_reindexed_new_collection`.

**Cost.** One more export page in the first backup after a reindex or a restore.

**Independent test.** A model that wrote none of the fix ran 326 backups with `--keep` between random drops, new collections, reindexes and restores,
also under another name. None removed a backup of an unrelated collection.
