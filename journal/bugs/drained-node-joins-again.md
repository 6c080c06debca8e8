# A drained node joined again or kept running

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** On its old directory it became a member if its id had been drained once more, and ran for ever if its peers
were gone.

**Cause.** The node stored no record of its removal, and the metadata kept one removed disk per id.

**Fix.** The node creates the empty file `removed-node-ID` before it exits, and then exits at each start without
greeting a peer. For a node that was down during its drain, the metadata keeps every removed disk from version 3 on.

**Test.** `drained_node_exits_at_a_restart_without_asking_a_peer` and `every_removed_disk_of_a_reused_id_is_refused`.

**Cost.** A few bytes of metadata for each repeated removal of an id. A node that was down during its drain still needs
a peer to learn of it.

**Independent test.** A model that did not write the fix restarted nodes that were drained while down: three founders at
once, and a node whose id had been reused. Each exited with status 0, the last one only when its id was free. A node of
the previous release keeps running if the cluster version has risen meanwhile. A drained sole founder on an empty
directory founded a new cluster, which is [fixed too](drained-founder-founds-second-cluster.md).
