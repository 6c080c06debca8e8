# The memory budgets of a collection grew with each split

**Found by** a model that read the code of splits.

**How it showed.** In a test of one replica, shard 2,000 of a collection that began with 4 shards kept 10 MiB in one memtable, although its share of 1 GiB is about 1 MiB.

**Cause.** A shard divides its collection's budgets by the shard count in its descriptor, which is the founding one.

**Fix.** Each split takes two shard numbers and adds one shard, so a child's number gives the count just after its split. The child of a split of version 5 divides the bytes and the bulk rows of its
memtable by that count. Shards that never split keep their larger share, so the sum can still reach about five times the budget (calculated); the node's own share of memtables bounds it.

**Not changed.** Halving the budget with each generation would keep the sum exact, but give the busiest tenant's shards the smallest memtables. The retained deletions keep their capacity: they leave the memory
at a checkpoint, and a smaller one would expire feed cursors at a split. Deleted versions have not depended on the count since version 3.

**Test.** `memtable_of_a_child_has_the_share_of_the_shard_count_at_its_split`.

**Cost.** From 65 shards on, children seal earlier, as the shards of a collection that began with as many do.
