# Re-embedding skips a document that a rollback of its source has brought back (open)

**Found by** a model that ran a random load on two clusters, and wrote none of the code.

**How it shows.** Documents 1 and 2 are copied. Document 1 is deleted in the source, and the target is emptied and filled again. The source's directories then return to a copy that has document 1. A further call without a cursor returns, and the target lacks it.

**Cause.** The target still records that this version of document 1 was copied, and the client takes its absence for a user's deletion. The call that found the target empty reset only the records of the documents that the source had then, and only its cursor knew of the emptying.

**Not fixed.** No attempt was built. The client cannot tell the two cases apart with what the target stores, and refusing both would break the promise that a deletion in the target stays.
`begin_copy` would have to store the empty position in the shards. That changes their state and an entry, and the bug was found too late to test such a change.

**Test.** `test_reembedding_copies_a_document_that_a_rollback_of_its_source_has_brought_back` is an expected failure.
