# After a forced recovery, a retry through a moved alias applied twice

**Found by** a model that tested [the same fix for reindexes](retry-after-recovery-of-replaced-shard.md), and wrote none of the code.

**How it shows.** Keyed appends go through an alias, their documents are copied to a new collection, and the alias moves. A forced recovery then recreates a shard of the old collection. Of 30 retries, 12 append again.

**Cause.** A retry asks the alias's earlier collection for its key. The recreated shard answers that it has no such key, because only the old shards of a reindex record that they have lost some.

**Fix.** Such a recovery [waits until the keys have expired](retry-after-recovery-of-replaced-shard.md).

**Test.** `test_retry_through_a_moved_alias_applies_once_although_an_old_shard_was_lost` was an expected failure.
