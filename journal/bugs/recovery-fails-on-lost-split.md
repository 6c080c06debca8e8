# A forced recovery failed if nothing was left of an earlier split

**Found by** a model that read the journal.

**How it showed.** Only by reading. If the metadata lacked two splits and no child of the first survived, the recovery refused to run at all.

**Cause.** Shard numbers are consecutive, so the second split could not be restored without the first.

**Fix.** A split is also restored from its parent's record and its descendants' ancestry. If none is left, a substitute takes its numbers, with a cut outside all surviving children. [The rule](rule-recovery-of-splits.md) has the decisions and the cost.

**Test.** `split_survives_although_nothing_is_left_of_an_earlier_one`.
