# A shard that `recover` keeps on a removed node stays there

**Found by** a model that tested [the fix that keeps such a node running](recovery-keeps-removed-node.md), and wrote none of it.

**Symptom.** All nodes died as a drain ended. The drained node had the longest log of some shards, or was the `--source-node`. After the lost nodes were replaced,
those shards served, but the members stayed learners, and health stayed red for the 30 s of the test. A restart made that node exit, and the shards were unavailable
until another `recover`, which kept all 40 later writes in 3 of 3 runs. Release b27c869 stays red too.

**Cause,** by reading. A leader promotes learners only once its configuration counts as reported, which requires that all its nodes are members.
The removed leader is none. After a restart, it can learn of its removal before it leads again, and then exits.

**Fix and test.** See [the rule for forced recoveries](rule-recovery.md).
