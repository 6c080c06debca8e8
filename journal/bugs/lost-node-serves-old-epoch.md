# A node that was declared lost served its old epoch (partly open)

**Found by** a model that tested the membership, and wrote none of the code.

**Symptom.** It returned with a shard's only replica, and acknowledged 6 writes that were then lost.

**Cause.** Only a Raft message of the new epoch removed the replica. That came late, or never if the two nodes had no link.

**Fix.** A node deletes each replica whose shard has a later epoch in the metadata. Before it serves, it reads the metadata of the running
peers that have no vote in one of its shards. While it knows no metadata leader, it asks one peer per second.

**Tests.** The two that begin with `a_lost_node_that` in the simulator's scenarios.

**Cost.** One call to each such peer per start, and up to 3 s if one of them is still starting.

**Limit.** A node that reaches no peer receives the same messages, none, whether or not `recover` has run. Without a recovery it must serve,
because shards are promised to outlast the metadata majority. A lease would break that promise and depend on clocks, so none was built.
Nor can `recover` wait for that node: to the others, one that is cut off looks like one that is destroyed.
`test_lost_node_acknowledges_no_write_to_a_recovered_shard_of_one_replica` is an expected failure.

**Independent test.** A model that did not write the fix returned three lost nodes of five under load, with one to three replicas, and lost
no write. It found [a gap after a drop](lost-node-serves-dropped-collection.md).
