# `recover --source-node` deleted the shards that its plan had kept (partly open)

**Found by** a model that tested [the fix that caused it](bug-recovery-adopts-partial-copy.md), and wrote none of that fix.

**Symptom.** The source node had missed two reindexes, and a second survivor the later one. A third had the newest shards, and never those before them.
With a round trip of 200 ms to the node that ran `recover`, the plan kept the newest shards, but the recovery deleted them and lost 50 documents.

**Cause.** Only the third survivor's metadata showed that the earlier shards were replaced. The recovered metadata overwrote it before the request's second plan.

**Fix.** A request keeps that evidence from one plan to the next.

**Test.** `recovery_keeps_the_generation_that_its_first_plan_chose`, which failed before.

**Cost.** None. No other model has tested the fix.

**Still open** if the request is interrupted after the metadata's recovery, and repeated. The evidence would have to be stored.
`repeated_recovery_keeps_the_generation_that_its_first_attempt_chose` is an expected failure.
