# Splits exceed the replicas' share of the memory

**Found by** a model that reviewed the code. It wrote none of the code.

**How it showed.** A node refused to create 40 shards, but split 20 into 40. It then refused even a tiny new collection with 413.

**Cause,** from reading. Creations, reindexes and changes of `replicas` call `check_replica_memory`, and splits do not. That check also charges each emptied parent for a memtable.

**Fix.** [The admission of a split](../design/split-admission.md) runs that check on each voter, with both children. A parent counts only until its split ends.

**Tests.** `test_splits_stay_below_a_shard_count_that_a_creation_refuses`.

**Cost.** A split can get 413.
