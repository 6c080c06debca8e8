# A forced recovery planned from metadata that was not replayed

**Found by** a model that tested the membership, and wrote none of the code.

**Symptom.** On a starting node, `recover` skipped its guard for silent nodes, and deleted a collection of a cluster that had lost nothing.
In another run it reported success for 1 of 13 groups.

**Cause.** A node's inventory came from its catalog, which begins at the genesis and does not follow a halted replica.

**Fix.** Every node answers only after it has applied all committed metadata. The metadata group is recovered first, and the shards are
planned from the result, since the end of its log can add collections. A timeout is an error instead of an empty plan, and a repeated
request finishes an interrupted one even if no group is left.

**Tests.** `starting_founder_waits_for_the_nodes_that_joined_it`, `starting_node_recovers_every_group`.

**Cost.** A few more round trips per recovery.

**Independent test.** A model that did not write the fix asked a starting node for 193 plans, of which none named a healthy group.
