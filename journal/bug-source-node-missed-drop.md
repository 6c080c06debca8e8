# `recover --source-node` never finishes if that node missed a drop (open)

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** Every attempt fails at a shard of the dropped collection, which can be neither recovered nor dropped. Other collections serve.

**Cause.** By reading: the kept metadata has the collection again, but the other nodes have tombstones of its groups, and refuse to recreate them.

**Open.** No fix was tried. Repeating the drop would delete replicas that the operator may have chosen that node for, and a replay keeps the highest tombstone, so none can be withdrawn.

**Test.** `test_recovery_finishes_with_a_source_node_that_missed_a_drop`, an expected failure.
