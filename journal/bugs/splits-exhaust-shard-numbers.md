# Splits used up a collection's shard numbers

**Found by** a model that reviewed the journal. It wrote none of the code.

**How it showed.** By reading: each split takes two of 4,096 numbers. A collection could thus grow from one shard to 2,048, and one that began with 4,000 shards only to 4,048.

**Cause.** One constant limited both the live shards and their numbers.

**Fix.** From version 5, the limit applies to the live shards, which never need more than 8,191 numbers. Numbers are not reused, because tokens and cursors contain them.

**Test.** `splits_reach_the_limit_of_shards_from_version_5`.

**Cost.** A split's id has 19 bits instead of 20. The shard map and a feed's cursor keep one entry for each parent.
