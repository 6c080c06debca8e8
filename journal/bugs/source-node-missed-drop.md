# `recover --source-node` never finishes if that node missed a drop

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** Every attempt fails at a shard of the dropped collection, which can be neither recovered nor dropped. Other collections serve.

**Cause.** By reading: the kept metadata has the collection again, but the other nodes have tombstones of its groups, and refuse to recreate them.

**Fix.** Each node of this release reports the groups that it has destroyed, and the plan recreates a shard only on another node. The drop is then lost like any other change
that the kept metadata lacks, and can be repeated. Counting a destroyed shard as evidence of a missed reindex [was wrong](recovery-adopts-unrelated-collection.md).

The recovery does not repeat the drop, which would delete replicas that the operator may have chosen that node for.

**Test.** `test_recovery_finishes_with_a_source_node_that_missed_a_drop`.

**Cost and limit.** A node's report lists every group that it ever destroyed. No tombstone can be withdrawn, so the collection gets no replica on such a disk,
and can lack copies until it is dropped again.

**Independent test.** A model that wrote none of the fix recovered with a source node that had missed a drop, a drop and a creation, or a reindex and both. Each
recovery finished with that node's documents, and the collection could be dropped again.
