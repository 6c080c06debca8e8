# A forced recovery recreated a retired shard without its fence

**Found by** the simulator (`--seed 12002984 --reindex` at `3ae0475`), run by a model that reviewed the checks.

**Symptom.** After a finished reindex, the only replica of an old shard was lost. `recover` recreated that shard empty, and 60 ms later it still led
without being retired, while the new shards acknowledged a write. By the code, a node that has missed the reindex would read it as empty, or have a write
acknowledged that is then lost. No run has shown such a response.

**Cause.** The retirement is an entry of the old shard's log, and is lost with it. `plan_cleanup` in `background/reindex/mod.rs` commits it again,
but only at its next check, every 250 ms. Until then `act_as_leader` serves the shard, because it consults only the fence.

**Fix.** The plan recovers such a shard with `Call::RecoverRetired`, which sets the fence in the new epoch's first checkpoint. That also covers a surviving replica
whose log lacks the retirement. A check of the serving node's metadata was rejected, because that node may be the one that missed the reindex.

**Test.** `a_retired_shard_that_a_forced_recovery_recreates_never_serves`.

**Cost.** One more peer message. A node that still runs an earlier release recovers the shard as before.

**Independent test.** A model that wrote none of the fix recovered reindexed collections with one and three replicas, also beside nodes of the second release. Writes, purges
and backups then succeeded, and retries returned their first results unless the old shard was recreated empty. It did not try a node with outdated metadata.
