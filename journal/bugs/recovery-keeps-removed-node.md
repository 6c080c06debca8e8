# `recover` kept the metadata on a removed node, which then exited

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** All nodes died after a drained node's removal had committed, and before its exit. It returned with one member. In 12 of 21 runs, `recover` and its repeat
failed because that node no longer answered, and health stayed red. The second release did so too.

**Cause.** Among equal logs, the plan chose the highest node id, member or not. The recovered metadata then confirmed the removal, and its only voter exited.

**Fix.** Among equal logs, and for an empty shard, the plan prefers a node that is neither draining nor removed. A longer log still wins, since it may have acknowledged
changes. A node that has applied its own removal therefore keeps running while it votes in the metadata group or leads a shard.

**Tests.** `recovery_prefers_a_member_to_a_removed_node_with_the_same_log` and `removed_node_stays_while_it_has_the_recovered_metadata` failed before.
The finder's script passes 12 of 12 runs. The choice for an empty shard has no test of its own.

**Cost.** Such a node may have to run until the lost voters are replaced. By reading, health is red while it leads, because only members are surveyed.

**Independent test.** A model that wrote none of the fix killed all nodes during or right after 29 drains, also at held versions, and recovered with the drained node and one member.
Every `recover` succeeded, without an unreported loss. In eight runs, [shards stayed on the removed node](recovered-shard-stays-on-removed-node.md).
