# A move to a down node blocked the repair of a replaced disk

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** A fourth node joined and went down, and then another node's disk was replaced. With three replicas, 8 of 12
shards kept two voting copies, and the emptied node did not become ready. With two replicas, 4 of 12 shards had no
leader although both of their nodes ran. Both lasted until the fourth node returned.

**Cause.** While a replica of the target was missing, a leader removed no voter, not even one whose disk was lost.

**Fix.** While a voter's disk is lost and a new voter of the target is down, the leader plans toward the nodes that vote
now. The move continues after that repair.

**Test.** `moves_to_a_down_node_do_not_block_the_repair_of_a_replaced_disk`. The model that found the bug also wrote the
fix.

**Cost.** The emptied node can receive a replica that the move then takes away.

**Independent test.** A model that wrote none of the fix killed a node right after its join, also during a drain or a raise of the replica count, and
then emptied another. In 10 of 10 runs with two or three replicas, the emptied node became ready and no write was lost.
