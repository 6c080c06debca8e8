# A returning lost node wrote to a dropped collection

**Found by** a model that tested the fixes of forced recovery and of starts, and then wrote this fix.

**Symptom.** A shard's only node was declared lost, and the collection was dropped and created again. When the node returned beside
running peers, it acknowledged up to 7 writes that were then lost, in 3 of 5 runs.

**Cause.** The [check at a start](lost-node-serves-old-epoch.md) compared epochs, and a dropped shard has none.

**First fix.** If a peer's metadata had dropped a local replica's group, the start waited up to 3 s for the node's own metadata. Without a metadata
leader, the old shard then served.

**Fix.** The node keeps the newest metadata that a peer has reported until its own has caught up, and answers for the groups that it lacks as for
dropped ones. The wait is gone. Deleting the replica at once was rejected: a recovery with `--source-node` may still want it.

**Tests.** `test_returning_lost_node_does_not_write_to_a_dropped_collection` and `test_lost_node_serves_no_dropped_collection_while_the_metadata_has_no_leader`.

**Cost.** One more atomic load for each call to a replica.

**Independent test.** A model that did not write the first fix returned the lost node 18 times, also beside one peer, beside restarting peers, and without a
new collection. No write was lost.
Another, which wrote neither fix, returned it while the metadata had no leader. After a restart it served none of eight kinds of request. After a pause
or partition it served, and lost, a write in the first 30 ms, within the [known limit](../../docs/guarantees.md#limits), and nothing later.
