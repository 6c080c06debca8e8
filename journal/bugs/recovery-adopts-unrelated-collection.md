# `recover --source-node` replaced a collection with an unrelated one of its name

**Found by** a model that tested [the fix that caused it](source-node-missed-drop.md), and wrote none of the code.

**Symptom.** The source node had missed a drop, a new creation and its reindex. The recovery retired the 60 documents that it had kept, and their
alias served the other collection.

**Cause.** A destroyed shard counted as evidence of a missed reindex, although a drop destroys shards too.

**Fix.** That part of the fix is undone.

**Test.** `test_recovery_takes_no_new_collection_for_the_reindex_of_a_dropped_one`.

**Cost.** As before, a missed reindex is recognized only while one of its retired shards still exists.

**The same with a restore.** A model that read the code suspected it, and the simulator showed it. If a survivor had applied a shard's drop but not yet destroyed it,
a restored collection of that name replaced the kept one. Only a retired replica now counts as evidence of a reindex, and nodes report that apart from a drop.
`restored_collection_is_not_taken_for_a_reindex_of_a_dropped_one` failed before.

**Independent test.** A model that wrote none of the fix reran the finder's script, and recovered after a missed drop and creation, with and without an earlier
reindex. The kept collection stayed. It tried no restore.
