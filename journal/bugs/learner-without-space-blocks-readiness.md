# A learner that does not fit blocks readiness

**Found by** a model that tested the operator's procedures. It wrote none of the code.

**How it showed.** [A drain had assigned a replica to a full node](drain-chooses-full-node.md), which was then restarted. It answered searches, but `/ready` stayed 503 for all 60 s tried.

**Cause,** from reading. Readiness exempts only voters whose data does not fit, and waits without a limit for any other replica of a shard with a leader.

**Fix.** Readiness waits 20 s for any replica whose snapshot does not fit, unless it replaces a voter on an earlier disk of this node. The shard's majority may depend on such a one.

**Test.** `test_restarted_node_becomes_ready_beside_a_learner_without_space`, which was an expected failure.

**Cost.** None.
