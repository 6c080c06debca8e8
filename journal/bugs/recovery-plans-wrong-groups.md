# A forced recovery skipped dead groups, forced live ones, and blocked joins

**Found by** a model that tested the membership, and wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A dead shard was never planned | A voter counted if its disk existed, although its replica had moved away | The replica must exist | `voter_whose_replica_has_moved_away_is_no_part_of_a_majority` |
| Pairs under repair lost their tokens | The plan lacked the survivor rule | It calls the driver's own rule | `pair_that_repairs_itself_keeps_its_epoch` |
| New nodes never joined | A returning node gave its new metadata replica the old epoch's target, whose version was higher | A catalog of an earlier epoch sets no target | `nodes_join_after_a_recovery_from_older_metadata_whose_lost_nodes_have_returned` |

**Cost.** One more call to each node per plan, for the survivor rule. [Removed replicas](recovery-misjudges-survivors.md) and
[returning lost nodes](lost-node-serves-old-epoch.md) needed later fixes.

**Independent test.** A model that did not write the fix recovered three nodes from one survivor, joined a new node and drained the lost
one, once with a node of b27c869. Health became green, and no write was lost. It did not repeat the three triggers above.
