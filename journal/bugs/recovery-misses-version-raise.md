# A forced recovery deleted the shards that its plan kept

**Found by** a model that tested other testers' fixes, and wrote none of them. It wrote this fix.

**Symptom.** The metadata of `--source-node` had missed the raise to version 3 and a later reindex. The plan kept the new shards. The
recovery ended as 504, and its repeat deleted them, with 300 of 599 documents.

**Cause.** The command that restores a generation needs version 3, and the plan checked the version of the node that was asked.

**Fix.** The recovery raises the kept metadata first. A shard that was created at version 3 proves that every node was prepared for that.

**Test.** `test_metadata_that_missed_the_raise_to_version_3_and_a_reindex_keeps_the_new_shards`.

**Cost.** One more metadata command for each restored generation.

**Independent test.** A model that wrote none of the fix repeated the case six times, with data of both earlier releases, one or two reindexes, and each survivor as
the caller. All documents remained, also after a restart.
