# Two small placement groups kept their full copies in a large cluster

**Found by** a model that tested the [full copies on five nodes](failed-requests-under-load.md), and did not write them. That fix introduced it.

**Symptom.** Six nodes with zones joined five without. Four old nodes kept 12 of the 72 replicas each, and the others had 3 or 4. With b27c869, each had 6 or 7.

**Cause.** No move could take a shard's last replica from a placement group of two nodes, whatever the size of the cluster.

**Fix.** A group keeps its full copy only while it has at least a third of all nodes.

**Tests.** `small_placement_groups_give_up_their_full_copies_in_a_larger_cluster`. The test of five nodes had lost its check of the leaders' spread when it came to allow a spread of two replicas, and has it again.

**Cost.** Searches in such a cluster ask more nodes.

**Independent test.** A model that wrote none of the fix joined 2 to 6 nodes to five. With zones, the replica counts differed by at most one. Seven
nodes without zones had 8 or 12 of the 72 replicas each.
