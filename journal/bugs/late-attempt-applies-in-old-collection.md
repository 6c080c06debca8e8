# A late attempt applied in the collection that its alias had left

**Found by** a model that tested the fixes of retries, and wrote none of them.

**How it showed.** One of 265,000 keyed appends through a moving alias applied once in each of two collections. It repeats if a coordinator pauses with
writes in flight, the alias moves, and the retries go to another node: 1,045 of 31,333 lines then applied twice on three processes.

**Cause.** [The retry's lookup](retry-after-alias-move-denies-write.md) left no trace in the old shard, so a first attempt that came later applied there.
By the code, a write could also take its collection from one state of the metadata and the alias's earlier collections from the next.

**Fix.** From version 3 on, a keyed entry through an alias has the metadata index at which its attempt resolved the alias. A lookup records its index under a hash
of the alias and the header. The shard refuses an unapplied write with a lower index as fenced, and its coordinator resolves the alias again. An alias that moves back
has a higher index. The collection, the earlier collections and the index come from one state.

One fence for the whole alias would need no record per key. It was rejected, because it would divide every bulk request in flight between the collections.

**Test.** `a_late_attempt_does_not_apply_in_the_collection_that_its_alias_has_left`. With the fix, the run above applied each of 24,350 lines once.

**Cost.** About 12 bytes in such an entry. For 15 to 30 minutes after a move, each keyed write leaves a record of about 35 bytes in the old collection's shard.

**Independent test.** A model that wrote none of the fix paused a coordinator 93 times with single and bulk writes in flight, moved the alias once or twice, and
reindexed. Each of 73,964 lines applied once, with equal results, and none of 161,000 appends under kills, partitions and emptied nodes applied twice. Mixed clusters
and rollbacks at versions 1 and 2 lost nothing.
