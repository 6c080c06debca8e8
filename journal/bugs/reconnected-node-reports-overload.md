# A node that had just reconnected refused a request as `overloaded`

**Found by** the simulator's check `cause`, in a scenario that a model wrote to trace seed 71100021 of `--split --reindex --chunks --upgrade --routing tenant`.
On an earlier branch, that seed had a node that had just reconnected blame the metadata group. It no longer fails, so that it had this cause is not confirmed.

**How it showed.** A read that needed the metadata got 429 after 58 ms of 1.5 s: `the node has not received a timely answer of the metadata group`. It took hundreds of restarts of one of two nodes to show once.

**Cause.** A read of the metadata fails before its deadline if no replica has contact with a majority. The node chose the error afterward, from its own view of the group.
If it had found the leader in between, it took the failure for a timeout.

**Fix.** The node repeats the read while it sees a leader and a majority. So it reports a late answer only at the deadline.

**Test.** `reconnected_node_blames_neither_an_overload_nor_a_healthy_metadata_group`, whose seed 29 fails without the fix.

**Cost.** If the leader has lost its majority and this node has not noticed yet, the request now waits for that, and then gets `no_quorum`.
