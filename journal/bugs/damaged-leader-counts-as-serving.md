# Health was yellow while a shard served nothing

**Found by:** two models that tested damaged files, and wrote none of the code.

**Symptom.** With every replica damaged, writes failed with `no_quorum`, and health reported `reduced_redundancy`.

**Cause.** A damaged replica keeps its vote, and so counted as a leader with a majority.

**Fix.** It reports no leadership, so the shard has `no_leader`.

**Test.** `shard_whose_only_replica_is_damaged_is_red`.

**Cost.** None.

**Independent test.** A model that did not write the fix only reran the finder's script, which passed.
