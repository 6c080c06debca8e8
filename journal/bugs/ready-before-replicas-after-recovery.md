# An emptied node was ready without its replicas

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** After a forced recovery, `/ready` succeeded on a node with 0 of its 24 replicas.

**Cause.** It waited only for shards that listed the node both in the configuration and in the target. A recovered
configuration lists only the survivor.

**Fix.** It waits for each shard whose configuration lists the node, also if the replica is moving away, and for each
shard with too few replicas whose target lists it.

**Test.** `emptied_node_is_ready_only_with_its_replicas_after_a_forced_recovery`. A first version, which failed the
snapshot instead of the link, also passed without the fix.

**Cost.** An emptied node waits for the end of a move that takes its replica away.

**Independent test.** A model that did not write the fix replaced disks during moves, but not after a forced recovery.
The node stayed unready while [a move waited for a down node](move-to-down-node-blocks-disk-repair.md), as in the
previous release.
