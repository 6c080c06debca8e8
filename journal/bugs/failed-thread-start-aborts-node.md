# A failed thread start aborted a node

**Found by** a model that read the code. One that tested the storage fixes, and wrote none of them, reproduced it.

**Symptom.** While `clone` returned `EAGAIN`, as at a limit of process ids, the first search aborted the node.

**Cause.** The search pool and further workers started on demand, and a failed start panicked. So does Tokio's blocking pool, which ran the
metrics, the reload of the admin keys and name lookups.

**Fix.** The search pool starts with the others, and metrics and key files use the encoding pool. A node goes on with the workers that it has,
and tries again after 5 s. A lookup without a thread fails its connection attempt, or uses the last result.

**Test.** `test_node_serves_while_no_thread_can_start`. It does not cover name lookups.

**Cost.** A node that never searches has 20 more idle threads, and one per core. One that cannot start its pools still ends, at its start.

**Independent test.** A model that wrote none of the fix refused every thread start on two of three nodes. Writes, 200 searches, metrics, a peer's
restart, a reindex and a new admin key all worked.
