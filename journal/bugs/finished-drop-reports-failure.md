# A drop that had finished answered 504

**Found by** a model that tested reindexing and drops, and wrote none of the code.

**How it showed.** With one of three nodes just paused, 7 of 24 drops answered 504 within a second, and advised a forced recovery.

**Cause.** The request and the controller both send the shards their final entry. Once the controller has finished, the nodes destroy the
replicas, and the request's pending calls fail.

**Fix.** After such a failure, the node reads the metadata, and succeeds if the collection is gone.

**Test.** `drop_succeeds_while_one_node_pauses`.

**Cost.** One read of the metadata when a drop fails.

**Independent test.** A model that did not write the fix reran the original case, in which 0 of 18 drops failed. Under kills, pauses and partitions,
all 1,471 keyed drops ended with 200, retries included.
