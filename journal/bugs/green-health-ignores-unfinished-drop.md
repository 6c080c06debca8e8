# Health was green while a drop could not finish

**Found by** a model that recorded histories under faults, and wrote none of the code.

**Symptom.** With two replicas, a reindex was cancelled while one node was down. After its restart and green health, the other was emptied.
The cancelled copy's shards lost their majority before their drop, so every purge got 503, and health stayed green.

**Cause.** Health skipped the generations that are being dropped.

**Fix.** Health is yellow until each drop has finished, and names the collection and `recover`.

**Not changed.** The drop of a copy that never served still needs each shard's majority.

**Test.** `test_health_names_a_drop_that_waits_for_a_lost_shard`.

**Cost.** Health is yellow for a moment during an ordinary drop.

**Independent test.** A model that wrote none of the fix repeated only the first case, once. Every purge succeeded.
