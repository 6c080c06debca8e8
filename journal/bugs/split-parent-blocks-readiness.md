# A parent without a majority blocks readiness

**Found by** a model that tested splits. It wrote none of the code.

**How it showed.** Two nodes of a shard that had been split were down, and the third restarted. Its `/ready` stayed 503, instead of waiting only 20 s.

**Cause,** from reading. `is_leaderless` accepts only `NoQuorum`, but a parent answers every read index with `Dropped`.

**Fix.** Readiness considers only live shards. From version 5, [a split now leaves no parent](../design/split-parent-removal.md).

**Test.** `test_restarted_node_becomes_ready_beside_a_parent_without_a_majority`.
