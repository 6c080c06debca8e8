# Revocations wait for drained nodes that have already exited (open)

**Found by** a model that tested the operator's procedures, and wrote none of the code.

**How it shows.** Of nine nodes, 4 to 9 are down, and 4 to 8 are drained. Those five start, learn of their removal and exit, and then node 9 returns. Every revocation takes effect, but ends after 30 s with a 504 that names the five. It did in 2 of 2 runs.

**Cause,** by reading. A removed node's contact only takes it out of the [unconfirmed removals](revocation-and-lost-nodes.md). While node 9 is down, the earlier member lists are not cleared, so that set is still empty. Their later clearing adds all five to it.

**Not fixed.** No attempt was built. The metadata would have to record the contact before the lists are cleared. That changes the result of applying an entry, and the bug was found too late to test such a change. `raftsearch recover --lost-nodes` should end the wait.

**Test.** `known_issue_revocation_needs_no_drained_node_that_has_exited_while_a_member_was_down` is an expected failure.
