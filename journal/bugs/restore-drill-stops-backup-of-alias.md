# A restore to another cluster stopped the backups of an alias

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** After a restore to a second cluster was interrupted, `backup --collection ALIAS` left out the first cluster's collection as unfinished.

**Cause.** Any success of `resolve_tokens` counted as a match, but through an alias it omits a foreign token instead of refusing it.

**Fix.** The token must be in the result.

**Test.** `test_unfinished_restore_to_another_cluster_stops_no_backup_of_an_alias`, which failed before.

**Cost.** None.

**Independent test.** A model that wrote none of the fix repeated the drill, which passed. An unfinished restore to the same cluster still stopped the
backup in all 8 cases: by name or alias, with or without a reindex, at versions 2 and 3.
