# A forced recovery forced healthy shards whose replicas were moving

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** During a drain, and with an outage of 0.5 s on one link, `recover` forced 3 to 8 shards that its dry run had not named. It lost 1 to 15 acknowledged writes in each of 8 runs.

**Cause.** The nodes report their replicas at different times. A voter of the newest configuration seemed to lack its replica, because it had received it after its reply or deleted it before. The step then ran without another check.

**Fix.**

- A group gets a step, or is skipped, only if two consecutive rounds show the same membership on every node: the replica, its configuration index, the tombstone and the placement's index. These only rise, so the group had that
  membership on all nodes at once. A dry run follows the same rule.
- The node of a step refuses it if its replica or configuration has changed since. That happens if a lost node returns with an empty disk, and a pair repairs itself.

The [second plan](rule-recovery-of-splits.md) already made the finder's two scripts pass, with 8 and 6 attempts. It compares only decisions, so a node that is late in every round could mislead both plans, and any late node a dry run.

**Rejected.**

- Forcing only the groups that had a lost or damaged node. A diverged group has none, nor has one whose nodes were emptied and restarted, or have executed a drop that the kept metadata has missed.
- Asking the kept node for a leader. A replica without one proves nothing, since it may be cut off or removed, and a leader may be on a node that was named as lost.

**Tests.** `recovery_leaves_moving_shards_alone_if_one_node_replies_late` and `delayed_step_leaves_a_shard_alone_that_has_resumed`.

**Cost.** A request that finds a lost group asks all nodes at least once more. A node of release 0.4.0 reports no tombstones and does not check its step, and a request to such a node has the old rules.
