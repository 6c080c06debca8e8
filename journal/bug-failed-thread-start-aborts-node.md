# A failed thread start aborts a node (open)

**Found by** a model that read the code. One that tested the storage fixes, and wrote none of them, reproduced it.

**Symptom.** While `clone` returned `EAGAIN`, as at a limit of process ids, the first search aborted the node.

**Cause.** The search pool and further workers start on demand, and a failed start panics.

**Not fixed.** No fix was attempted.

**Test.** `test_node_survives_a_failed_thread_start` is an expected failure.
