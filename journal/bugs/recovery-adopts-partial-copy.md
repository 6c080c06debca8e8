# `recover --source-node` kept an unfinished copy, and deleted the live shards

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** The source node had missed one reindex, and a second was copying. After the recovery 173 of 300 documents were missing, and 273 deleted ones were back.

**Cause.** Among the unknown generations of the name, the one with most documents won. A copy that lags behind deletions has more.

**Fix.** The earliest generation wins that no survivor knows to be retired, replaced or destroyed. The other nodes' current metadata cannot decide,
because the recovered metadata may have replaced it by then.

**Test.** `test_recovery_keeps_the_live_shards_instead_of_their_unfinished_copy`, which failed before. The finder's script now finds exactly the 300 documents.

**Cost and limit.** If the second reindex had switched and no survivor shows that, the earlier generation is kept. The report says that all versions may be lost.

**Independent test.** A model that wrote none of the fix recovered after missed, cancelled and running reindexes, and after drops. With two outdated survivors,
the fix [deleted the newest shards](recovery-keeps-replaced-generation.md).
