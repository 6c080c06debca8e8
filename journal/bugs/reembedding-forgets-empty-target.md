# Re-embedding skipped a document that a rollback of its source had brought back

**Found by** a model that ran a random load on two clusters, and wrote none of the code.

**How it shows.** Documents 1 and 2 are copied. Document 1 is deleted in the source, and the target is emptied and filled again. The source's directories then return to a copy that has document 1. A further call without a cursor returns, and the target lacks it.

**Cause.** The target still records that this version of document 1 was copied, and the client takes its absence for a user's deletion. The call that found the target empty reset only the records of the documents that the source had then, and only its cursor knew of the emptying.

**Fix.** The client cannot tell the two cases apart, so it raises an error that names both remedies. It does so only if the source still has that version, and the call has not found the target empty.
The alternative, that `begin_copy` stores the empty position in the shards, needs new state for each tenant, and was not built.

**Cost.** A repeated copy fails after a deletion in the target, until the document is deleted in the source too.

**Test.** `test_document_that_a_rollback_of_the_source_has_brought_back_is_not_skipped` replaces the expected failure.
