# An empty text let a vector change without `if_version`

**Found by** a model that tested reindexing, and wrote none of the code.

**Symptom.** `{"vector": v, "text": {}}` and the same with an empty `append` stored a late vector beside a newer text.

**Cause.** The shard took any `text` in a patch for a change of the text.

**Fix.** `Operation::check_meaning` refuses it on the coordinator, at every cluster version and without changing a fingerprint.

**Test.** `an_empty_text_does_not_let_a_vector_change_without_if_version`. **Cost.** None.

**Independent test.** A model that did not write the fix sent such bulk lines for documents with and without text or vector, in mixed
clusters of both releases and after the upgrade. None changed a vector.
