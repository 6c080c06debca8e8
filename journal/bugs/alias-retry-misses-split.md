# A retry through a moved alias applied again after a split

**Found by** a model that tested the removal of parents. It wrote none of the code.

**How it showed.** An alias had moved, and a coordinator was paused for 0.3 s while a shard of the earlier collection was split. The keyed retries that it had in flight were applied a second time, in the new collection.
No release had this bug.

**Cause.** A retry first looks up its key in the earlier collection. A node that had deleted the parent gave the same answer as a shard that has no record of the key.
The fence of a restore job took that answer for success too.

**Fix.** A parent, deleted or not, answers a lookup without a result as a removed group does. The coordinator tells that from a shard's own answer, and repeats the lookup or the fence with a newer shard map.

**Test.** `retry_through_a_moved_alias_follows_a_split_of_the_earlier_collection`. The restore's fence has none.
