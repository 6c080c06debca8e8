# The token of a write that a forced recovery lost was accepted again

**Found by** a model that tested reindexing, and wrote none of the code.

**Symptom.** A search with the token returned 200 without the document, after a further reindex or after `resolve_tokens`.

**Cause.** A token's epoch was compared only in its own generation, and `resolve_tokens` kept a shard's highest index of any epoch.

**Fix.** A generation begins one epoch after its predecessor, so the stored epochs already show a recovery in any generation between.
`resolve_tokens` keeps the token of the earliest epoch.

**Test.** `the_token_of_a_lost_write_stays_invalid_beside_later_tokens_and_after_a_reindex`. **Cost.** None.

**Independent test.** A model that did not write the fix only reran the finders' scripts, which passed.
