# The drain of a down node waited for the replacement delay

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** Shards that were moving to the node, as all are after a forced recovery, did not move for 600 s.

**Cause.** Only a dead node redirected a move.

**Fix.** A node that is down and draining counts as dead.

**Test.** `drain_of_a_down_node_redirects_the_moves_to_it`.

**Cost.** None.

**Independent test.** A model that did not write the fix drained down nodes under further faults, with and without their
return, and before a forced recovery of shards with one and two replicas. Each of these drains finished.
