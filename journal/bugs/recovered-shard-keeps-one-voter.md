# A shard that was recovered on a draining node kept one voter

**Found by** a model that tested the fixes of placement and recovery, from another model's lead.

**Symptom.** After a forced recovery in the middle of a drain, new nodes stayed unready until the lost nodes were drained. Their replicas stayed
learners, so the shards acknowledged writes with one copy.

**Cause.** While a node of the target was down, a group added voters only if all current ones were to stay. The draining survivor was not.

**Fix.** Such a group promotes its learners up to the target's count, and still removes no voter.

**Test.** `a_group_below_its_target_gains_voters_beside_one_that_is_to_leave`.

**Cost.** One more configuration change for such a shard. The drain still waits until the down node returns or is replaced.

**Independent test.** A model that wrote none of the fix recovered nine clusters on a draining node. Three new nodes were ready within 1 s each time. Most shards
kept one replica until the lost nodes were drained. Each drain then ended, and no further document was lost.
