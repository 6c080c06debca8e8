# A forced recovery planned from version 1 metadata

**Found by** a model that tested the fixes of forced recovery and of starts, and then wrote this fix.

**Symptoms.** On a healthy cluster, `recover` forced the new shards of a reindex, 20 times in 60 reindexes. No document was lost. A shard
that it recreated began at version 1.

**Cause.** Another node's inventory has only the fields of version 1, so the planner computed a wrong first index and descriptor.

**Fix.** The reply to `GetProgress` supplies the missing fields.

**Tests.** `test_recreated_shards_begin_at_the_cluster_version`, `test_plan_omits_the_shards_that_a_reindex_is_creating`.

**Cost and limit.** A longer reply. With an earlier release's metadata, a recreated shard still begins at version 1, and is then upgraded.

**Independent test.** A model that did not write the fix recovered from outdated metadata through its own and another node. It found
[a missed raise of the version](recovery-misses-version-raise.md).
Another model recovered 100 loaded clusters that 0.1.0 had filled: with mixed releases, at a held version, during and after the raise, after a
recovery by 0.1.0, and before a rollback. It recovered 60 more after random reindexes, restores and drains. It found no loss beyond the reports,
which it did not check where a survivor still ran 0.1.0.
