# A drain removed the node with a shard's only replica

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A move finished between two nodes that were cut off from the metadata group. The receiver was drained meanwhile, and exited when
the partition ended. 121 of 3,000 acknowledged documents were lost.

**Cause.** The metadata learned of a new replica only afterward, and forgot a target's nodes when it redirected the move.

**Fix.** A leader gives a further node a vote only after the metadata has recorded its learner. Every voter is then on a node that a drain
waits for. Remembering superseded targets instead would have needed a new metadata format.

**Failed attempt.** With that alone, a drain of one of three nodes to a node with 3 s syncs took over a minute: the metadata group shrank
at the same time, and then needed the slow disk for the report. It now shrinks after the drain's moves.

**Test.** `drain_keeps_the_receiver_of_a_move_that_was_cut_off_from_the_metadata`.

**Cost.** A move takes up to two report intervals of 100 ms longer, and waits while the metadata group has no majority. The replacement of a disk does not.

**Independent test.** A model that did not write the fix drained a node with only replicas under writes, and killed a receiver 0.2 s later.
Three short runs, two with nodes of b27c869, finished and lost no write. It cut no link.
