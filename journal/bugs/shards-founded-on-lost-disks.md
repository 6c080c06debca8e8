# Shards that were created after a forced recovery never elected a leader

**Found by** a model that tested the operator's procedures, and wrote none of the code.

**How it showed.** Two of three nodes lost their disks, and `recover` ended. Before they were back, an application sent its usual `PUT` of a collection, or a restore retried. The health then stayed red, the collection could not be dropped,
and drains never ended, until a second forced recovery.

**Cause.** The placement ignored that the recovery had named the nodes as lost. The new shards' founders were their lost disks, so no majority could ever exist.

**Fix.** From version 5, the placement refuses with a 503 that names the nodes if a shard would lack a majority without them. It already preferred running nodes, so this happens only if too few remain. The recovery names them before it allows creations again.

**Rejected.** Founding such a shard on the survivors alone would acknowledge writes with fewer copies than were asked for.

**Test.** `test_no_shard_is_founded_on_the_disks_that_a_recovery_has_named_as_lost` failed before.

**Cost.** None: those requests ended with 504 before. Below version 5, the bug remains.
