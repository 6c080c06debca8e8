# A node that joined a clone wrote into the original

**Found by** a model that tested the replication core, and wrote none of the code.

**How it showed.** Nodes joined a clone while its node 4 restarted. They connected to the original's node 4, and two shards of the original halted as diverged.

**Cause.** Their snapshot of the metadata was from before the clone, and its address replaced the right one of the stopped node.

**Fix and cost.** Those of [the clone that destroyed its original](clone-dials-original-founders.md).

**Test.** `node_that_joins_a_clone_ignores_the_addresses_of_old_metadata`, at versions 4 and 5.
