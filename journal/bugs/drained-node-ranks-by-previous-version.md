# A drained node ranked by the previous cluster version

**Found by** the simulator (seed 94000115 of `--split --upgrade`). A model that wrote none of the code traced it, and repeated it on real processes.

**How it showed.** A node was drained while it was down, and started within 1 s after the rise to version 4. Until it exited, it returned the scores of version 3.

**Cause.** Only members mark their disks before a rise. Other nodes learn of it in the handshake, from a version that followed the catalog once per second. Replicas accepted a query of any version.

**Fix.** A node answers a query below its own cluster version with `NeedsVersion`, and the coordinator repeats the search at that version. The version for handshakes follows the catalog at once.

**Test.** `a_drained_node_that_missed_the_upgrade_ranks_no_search_by_the_previous_version`.

**Cost.** A search that is in flight during a rise runs twice.

**Limit.** A former member can still get the earlier scores from a node that has not yet applied the rise itself, if no other node has told it in a handshake.

The finder's script asserts that the cluster rises to version 4. A copy that accepts version 5 passed.
