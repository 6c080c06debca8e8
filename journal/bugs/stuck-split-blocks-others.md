# One stuck split blocked all others of its collection

**Found by** a model that reviewed the journal.

**How it showed.** By reading: while a splitting shard had no majority, every other split of the collection waited, the automatic ones too.

**Cause.** Children got their shard numbers when they entered the shard map, but their descriptors needed those numbers earlier. So only one split could be under way.

**Fix.** From version 5, a decision in the metadata assigns the numbers, and the next decision puts the earlier children into the map. See [the handover](../design/split-handover.md).

**Test.** `split_that_loses_its_majority_refuses_writes_and_blocks_no_other`.
