# Health was red in a reindex without a fault

**Found by:** a model that tested reindexes, and wrote none of the code.

**Symptom.** Health reported `no_leader` while every request succeeded.

**Cause.** New shards, and shards that transfer their leadership, have no leader for a moment.

**Fix.** Health repeats its survey for up to 1 s while a group lacks a leader.

**Test.** `reindex_without_a_fault_is_never_red`.

**Cost.** An answer with `no_leader` takes 1 s and up to 11 surveys.

**Independent test.** A model that wrote none of the fix saw no red health in four reindexes under writes. Beside [a distant node](distant-node.md), it can
be red.
