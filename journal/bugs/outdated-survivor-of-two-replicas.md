# The repair of two replicas kept an outdated one

**Found by** two models that tested the membership and a review's predictions, and wrote none of the code.

**Symptom.** 50 of 100 acknowledged documents were lost with green health. A removed machine that booted again halted 20 of 48 healthy shards.

**Cause.** Any replica of a pair became the survivor once the other node had a new disk. A rolled-back or replaced disk passed too, since
the disk that would have exposed it was the lost one. The exception for copies covered only two-node clusters, and never ended.

**Fix.** One rule replaces that exception: only a replica that has had every committed entry *during its present process* begins a repair.
`multiraft/src/group/survivor.rs` has the argument. Watermarks on third nodes cannot stand in for it, because they lag by over a second.

**Tests.** `outdated_disks.rs` in `multiraft`. The simulator injects the same faults as before. Where a pair has stopped by this rule, it
checks the history, requires that a forced recovery plans no further group, runs it, and then checks progress.

**Cost.** If one node of a pair loses its disk, and the other restarts before the repair has begun, the group stops until a forced
recovery, which invalidates its tokens. The controls of the two reproductions with a rollback in place restart both nodes, so they now stop too.

**Independent test.** A model that did not write the fix checked only the ordinary repair: it emptied two nodes in turn under writes, once
with a node of b27c869. The pairs repaired themselves and lost no write.

Another such model emptied one node of a pair eight times within 4 s, and then each node once more. It also ran two minutes of random faults with two replicas and
4,886 acknowledged appends. Every group recovered, and no write was lost.
