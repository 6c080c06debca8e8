# A drain moves replicas to a node with a full disk

**Found by** a model that tested the operator's procedures. It wrote none of the code.

**How it showed.** Of five nodes, one was reported as full, and another was drained. A shard was assigned to the full node although another had space, and the drain did not end.

**Cause,** from reading. `choose_destination` excludes only nodes that are down, and nothing redirects the move.

**Fix.** A degraded node is [a destination only if no other can be](balancer-moves-replicas-to-failing-disk.md).

That left the moves whose destination fills later, is too small without being full, or is chosen before the metadata leader has heard of its disk. The leader now asks the nodes of a move that outlasts 2 s
[which snapshots do not fit](unfitting-snapshot-is-not-reported.md), and redirects it. The list of degraded nodes would not do: the metadata cannot tell a learner from a voter, and a small disk is not degraded.

Three gaps remained until the metadata [listed learners](dead-learner-blocks-shard.md). The replica that a higher `replicas` adds was never redirected. Nor was a learner whose disk filled or hung after its snapshot:
it now is, after five surveys in a row. And a new collection, reindex or restore ignored full disks; it now takes such a node only if no other can hold the replica.

A move without another destination has to wait. The health names its shards, its node and the cause.

**Tests.** `test_drain_avoids_a_node_with_a_full_disk`, `test_drain_leaves_destinations_without_space_for_the_snapshot`, `test_added_replica_waits_for_a_full_node_only_while_no_other_can_take_it`
and `move_leaves_a_destination_whose_disk_hangs`.

**Failed attempt.** A redirection after two surveys also left a disk whose syncs took 3 s, although that move would have ended.

**Cost.** One health request to each node of a long move every 2 s.

**Limits.** Peers report such snapshots, and leaders their learners, from cluster version 5.
