# A forced recovery forced the children of a running split

**Found by** a model that tested consensus, and wrote none of the code.

**How it showed.** On a healthy cluster, `recover` forced 3 to 9 children in each of 4 runs, and lost 6 to 18 acknowledged writes. It also called intact children damaged.

**Cause.** A child that one node had derived counted as having lost its majority. Its files were verified while they were still in the incoming directory.

**Fix.** A founding voter that can still derive the child counts, a second plan confirms each step, and the verification waits until the replica is open. [The rule](rule-recovery-of-splits.md) has the decisions and the cost.

**Test.** `recovery_leaves_the_children_of_a_running_split_alone`.
