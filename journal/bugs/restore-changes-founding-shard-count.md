# After a restore, the creation request of a split collection is a 409

**Found by** a model that tested daily use. It wrote none of the code.

**How it showed.** An application's unchanged `PUT` of its collection got 200 after a split, but 409 after a backup and a restore.

**Cause,** from reading. A creation is compared with the founding shard count, which is derived from the shard ids. A backup stores only the current count, and a restore founds the collection with it.

**Fix.** A collection has an *initial shard count*, which a restore and a reindex without `shards` inherit, from version 5 on. `GET C` and a manifest show it as `initial_shards`. For a backup of 0.4.0, the restore derives it from the shards' numbers.
Accepting every smaller count for a restored collection would have needed no field, but would hide a real mismatch.

**Not done.** The three counts are still plain integers, and not different types. [The budgets of a child](budgets-follow-founding-shard-count.md) were fixed later.

**Tests.** `test_creation_request_stays_valid_after_the_restore_of_a_split_collection`, which was an expected failure, and `test_initial_shard_count_outlasts_restores_and_reindexes`.

**What its tester found.** After the restore of a collection that had split from 2 to 3 shards, `reindex --shards=3` had nothing to copy, and left the initial count at 2.
A `PUT` with 3 was then a 409 after the next split. Now a reindex runs whenever it names another count than the initial one, which also covers a split collection.
`PUT C` also stored any `initial_shards`, even 0, and ignored it at cluster version 4. Both are a 400 now (`test_initial_shard_count_is_between_one_and_the_shard_count`).
