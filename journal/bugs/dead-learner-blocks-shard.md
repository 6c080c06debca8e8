# A node that dies while it receives a second replica blocks the shard's moves

**Found by** a model that tested the operator's procedures. It wrote none of the code.

**How it showed.** `replicas` rose from 1 to 2, and the receiving node was killed during the copy. Neither its drain nor its automatic replacement ended, and the shard kept one copy.

**Cause,** from reading. The metadata lists learners among a shard's current nodes. The planner counts the dead learner as a dead voter, sees no majority and skips the shard. A forced recovery reads the real configuration, and finds it healthy.

**Open:** no fix has been tried yet.

**Test.** `test_drain_ends_for_a_node_that_died_while_it_received_a_second_replica`, an expected failure.
