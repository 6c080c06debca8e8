# The report of a recovery kept a step that never ran

**Found by** a model that tested [the recovery of splits](rule-recovery-of-splits.md), and wrote none of the code.

**How it showed.** After a recovery during splits, the report listed a child in the epochs 2 and 1. It was in epoch 1, and later reports kept only the other entry.

**Cause.** A later plan replaced a stored step by one with a lower epoch. The merge of stored plans keeps the higher one.

**Fix.** A step's epoch is never below the one that is reserved for its node, and a step is stored only with its reservation.

**Failed attempt.** Not storing deferred steps. A revival that is not deferred is replaced too, if its node derives the child meanwhile.

**Test.** `parent_whose_split_is_only_in_its_log_keeps_its_documents`.
