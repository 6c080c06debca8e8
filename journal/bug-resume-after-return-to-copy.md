# An import or re-embedding resumed past writes that a return to a copy had lost (partly open)

**Found by** a model that tested the clients, and wrote none of the code.

**Symptom.** All directories returned to a copy. The resumed import reported 1,000 rows, and the collection had 500. A re-embedding from another cluster returned with 0 of 1,000.

**Cause.** Both rely on `resolve_tokens`, which accepted a token beyond the end of its shard's log. The checkpoint also kept only each shard's first token.

**Fix.** `resolve_tokens` refuses such a token, and the checkpoint keeps the last one of each shard. It has no cost, since the request already read the leader's index.

**Tests.** `test_import_does_not_resume_past_rows_that_a_return_to_a_copy_has_lost` and `test_reembedding_does_not_resume_past_writes_that_a_return_to_a_copy_has_lost`.

**What remains.** Once elections and other writes have made the log as long as before, the token passes: `test_import_notices_a_return_to_a_copy_after_later_writes` and `test_reembedding_notices_a_return_to_a_copy_after_later_writes` are expected failures.
A token has no term. A feed cursor has one, but storing a cursor needs a request for each checkpoint, and a key that may read the feed. That was not tried.

**Independent test.** A model that wrote none of the fix resolved the tokens of puts, patches, deletions and keyed retries 17,347 times under kills,
pauses and reindexes. None was wrongly refused.
