# `recover --source-node` deleted the shards that its plan had kept

**Found by** a model that tested [the fix that caused it](recovery-adopts-partial-copy.md), and wrote none of that fix.

**Symptom.** The source node had missed two reindexes, and a second survivor the later one. A third had the newest shards, and never those before them.
With a round trip of 200 ms to the node that ran `recover`, the plan kept the newest shards, but the recovery deleted them and lost 50 documents.

**Cause.** Only the third survivor's metadata showed that the earlier shards were replaced. The recovered metadata overwrote it before the request's second plan.

**First fix.** A request kept that evidence from one plan to the next. A request that was interrupted after the metadata's recovery, and repeated, still lacked it.

**Fix.** Before it changes a group, a recovery sends the ids of the replaced generations to every running node. Each keeps them in its
[recovery record](second-recovery-reuses-epoch.md), and reports them to every later plan.

**Tests.** `recovery_keeps_the_generation_that_its_first_plan_chose`, and `repeated_recovery_keeps_the_generation_that_its_first_attempt_chose`, which cuts the
power of all survivors between the attempts. Both failed before.

**Cost.** That of the record.

**Independent test of the first fix.** A model that wrote none of the fix ran seven recoveries after two missed reindexes, through each of the three survivors, six with a round trip
of 200 ms. Each did what its plan said, and kept all 150 documents.

**Independent test of the second fix.** A model that wrote none of the fix killed one or both survivors 2 to 300 ms into each of 60 recoveries from a node that had
missed up to three reindexes. Every repetition kept all documents of the reindexed collection.
