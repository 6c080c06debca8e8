# Health was green after an interrupted `recover`

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** The command ended after its last group had been forced. Health was green, but creations got 503, and a shard of 5,000 documents with a limit of 1,000 stayed whole.

**Cause.** No group is created until a recovery of the metadata has finished, and health did not check that.

**Fix.** Health is then yellow, and says to repeat the command. The reason is `reduced_redundancy`, because the commands of release 0.4.0 know no other fitting code.

**Test.** `health_names_a_forced_recovery_that_has_not_finished`.

**Cost.** None.
