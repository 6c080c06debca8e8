# Dropping an alias's old collection can fail keyed writes

**Found by** a model that tested the last fixes, and wrote none of them.

**How it shows.** An alias moved 175 times in two runs, and its old collection was dropped 0.2 s after each move. Without any fault, 66 of about 20,000 keyed
requests got `outcome_unknown` long before their deadline. The message names a shard of the dropped collection.

**Cause.** [The lookup in the old collection](bug-retry-after-alias-move-denies-write.md) is a proposal, and its failure is returned as that of the write.

**Why it is open.** It was found too late to test a fix. A retry with the same key is safe.

**Test.** The expected failure `test_keyed_writes_through_an_alias_succeed_while_its_old_collection_is_dropped`. It depends on a race, so it is not strict.
