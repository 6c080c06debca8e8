# A retired shard of a dropped collection acknowledged writes

**Found by** a model that tested reindexing, and wrote none of the code.

**Symptom.** After a reindex, a drop and a new creation, a node that was cut off answered 200 to writes that reused their
idempotency keys. The documents never existed.

**Cause.** Any one replica of a retired shard answered from its table of keys, without a majority and despite a drop.

**Fix.** An answer from an earlier request needs a read index, and is withheld once the shard has applied its drop. A key that the
shard does not know, which is the common case, still needs only one replica.

**Test.** `a_retired_shard_of_a_dropped_collection_acknowledges_no_write`.

**Cost.** The retry of a write from before the switch needs a majority of the old shard.

**Independent test.** A model that did not write the fix only reran the finders' scripts, which passed.
