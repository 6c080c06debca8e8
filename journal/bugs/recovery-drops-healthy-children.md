# A forced recovery silently deleted children that had kept their majority

**Found by** a model that tested consensus, and wrote none of the code.

**How it showed.** The surviving metadata had missed some splits. Their children had a majority, and the report did not name them, but typically 143 of their 156 writes were gone.

**Cause.** Once the metadata was recovered, a parent's leader began its split again. That reserved groups in the new epoch, so all unknown groups counted as dropped before the recovery had restored them.

**Fix.** Until the recovery has finished, no command allocates a group, and the nodes only derive children. [The rule](rule-recovery-of-splits.md) has the decisions and the cost.

**Test.** `children_that_kept_their_majority_survive_an_interrupted_recovery_of_the_metadata`.
