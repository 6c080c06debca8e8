# A dead learner in the metadata target blocked a drain

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** With one of four nodes dead, a drained node had no shard replica and never left.

**Cause.** The dead node was chosen to take over the drained node's vote, so the target was never reached.

**Fix.** A down node that has no vote in the group's configuration is no candidate.

**Test.** `dead_metadata_learner_does_not_block_the_drain_of_a_voter`.

**Cost.** After such a drain the metadata group has fewer voters until the node returns.

**Independent test.** A model that did not write the fix only reran the finder's script, which passed.
