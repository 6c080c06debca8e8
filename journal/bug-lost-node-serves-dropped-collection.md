# A returning lost node wrote to a dropped collection

**Found by** a model that tested the fixes of forced recovery and of starts, and then wrote this fix.

**Symptom.** A shard's only node was declared lost, and the collection was dropped and created again. When the node returned beside
running peers, it acknowledged up to 7 writes that were then lost, in 3 of 5 runs.

**Cause.** The [check at a start](bug-lost-node-serves-old-epoch.md) compared epochs, and a dropped shard has none.

**Fix.** If a peer's metadata has dropped a local replica's group, the node serves only once its own metadata has caught up. Deleting the
replica at once was rejected: a recovery with `--source-node` may still want it.

**Test.** `test_returning_lost_node_does_not_write_to_a_dropped_collection`.

**Cost and limit.** Such a start waits for up to 3 s. If the metadata has not caught up by then, as without a leader, the old shard still serves.

**Independent test.** A model that did not write the fix returned the lost node 18 times, also beside one peer, beside restarting peers, and without a
new collection. No write was lost.
