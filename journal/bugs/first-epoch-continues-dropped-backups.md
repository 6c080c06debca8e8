# `--keep` deleted a dropped collection's backups if its successor had `first_epoch`

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A collection was dropped and created again with `"first_epoch": 1`. `backup --keep 1` deleted the only backup of the dropped one.

**Cause.** Every collection that began after epoch 0 counted as restored, and so continued the backups of its name.

**Fix.** Shards that began at cluster version 3 count as restored only if the metadata records a restore. Versions 1 and 2 record none, and keep the bug.

**Test.** `test_retention_spares_a_dropped_collection_whose_successor_has_a_first_epoch`, which failed before.

**Cost.** A restore without that record begins a new series, so the earlier backups stay until an operator deletes them. That takes the command of an
earlier release, or a restore at version 2 and a reindex at version 3 before the next backup.

**Independent test.** A model that wrote none of the fix restored between all pairs of both earlier releases and cluster versions 1 to 3, in rolling
upgrades, and beside reindexes. Each restored collection continued its backups.
