# The children of a split were not checked for divergence

**Found by** a model that tested slow disks. It wrote none of the code.

**How it showed.** After 12 splits under writes, the replicas of 6 of 24 children had unequal input hashes at one log index. Replicas compare their results only under equal input hashes, so that check had silently ended.

**Cause.** A retired parent went on hashing its entries, and each node derived the children from a checkpoint at another index.

**Fix.** From version 5, the running hash ends with the `Split` entry. A later entry does not switch such a parent to version 5 either, because the children would begin at different versions.
The children of earlier splits keep their hashes until a reindex, or until a snapshot replaces a replica.

**Test.** `children_of_a_split_under_writes_have_equal_input_hashes`. The simulator also compares the input hashes of all replicas whenever a cluster has converged.
