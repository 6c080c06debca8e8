# Moves that could not finish blocked all others

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** 8 of 16 shards kept two replicas after a node died, because another collection's shards had lost their
majority.

**Cause.** Moves were planned for shards without a majority, and held the 8 incoming slots of each node.

**Fix.** No move begins for such a shard. A move that may be waiting for a down node holds no slot, and does not delay
the removal of a surplus replica on a down node.

**Test.** `shards_without_a_majority_do_not_block_the_replacement_of_other_replicas`.

**Cost.** The metadata cannot tell a learner from a voter, so a node can receive more than 8 replicas at once of shards
that keep a replica on a down node.

**Independent test.** A model that did not write the fix ran random joins, drains, disk replacements and changes of the
replica count, each with a kill, pause or cut link. All moves finished. It found that [a move to a down node blocked a
repair](move-to-down-node-blocks-disk-repair.md).
