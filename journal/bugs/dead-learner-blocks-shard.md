# A node that dies while it receives a second replica blocks the shard's moves

**Found by** a model that tested the operator's procedures. It wrote none of the code.

**How it showed.** `replicas` rose from 1 to 2, and the receiving node was killed during the copy. Neither its drain nor its automatic replacement ended, and the shard kept one copy.

**Cause,** from reading. The metadata lists learners among a shard's current nodes. The planner counts the dead learner as a dead voter, sees no majority and skips the shard. A forced recovery reads the real configuration, and finds it healthy.

**Fix.** From version 5, a shard's leader reports which nodes have only a learner. The planner counts the voters, and a shard with a learner counts as moving. So an added replica is
replaced or redirected like any other move, and a lower `replicas` cancels it. Version 4 cannot store the learners. There, a drain of a down node changes the target whatever the count says, because that node would block the upgrade.

**Tests.** `test_drain_ends_for_a_node_that_died_while_it_received_a_second_replica`, which was an expected failure, `dead_learner_is_replaced_and_below_version_5_drained` and `added_replica_that_cannot_be_stored_is_redirected_or_cancelled`.

**Cost.** A rise of `replicas` by two copies a shard's new replicas one after the other, and a split waits for them. Below version 5, a dead learner is replaced only after a drain.
