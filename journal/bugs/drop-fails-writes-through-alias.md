# Dropping an alias's old collection could fail keyed writes

**Found by** a model that tested the last fixes, and wrote none of them.

**How it shows.** An alias moved 175 times in two runs, and its old collection was dropped 0.2 s after each move. Without any fault, 66 of about 20,000 keyed
requests got `outcome_unknown` long before their deadline. The message names a shard of the dropped collection.

**Cause.** [The lookup in the old collection](retry-after-alias-move-denies-write.md) is a proposal, and its failure is returned as that of the write.

**Fix.** A lookup has no effect, so an attempt without a response no longer makes its outcome unknown. It is repeated as a read is, and a dropped shard has no record.

**Test.** The simulator's `an_unanswered_lookup_in_a_dropped_collection_leaves_no_outcome_unknown`. It replaces a process test that depended on a race.
On a busy machine that test passed six times with the fix, but also three times without it.

**Cost.** None.

**Independent test.** A model that wrote none of the fix moved an alias 257 times and dropped its old collection within 0.2 s. All 24,244 keyed requests succeeded.
