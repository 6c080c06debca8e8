# An import or re-embedding resumed past writes that a return to a copy had lost

[One rule](rule-history.md) has since replaced these fixes, and closed what they left open.

**Found by** a model that tested the clients, and wrote none of the code.

**Symptom.** All directories returned to a copy. The resumed import reported 1,000 rows, and the collection had 500. A re-embedding from another cluster returned with 0 of 1,000.

**Cause.** Both rely on `resolve_tokens`, which accepted a token beyond the end of its shard's log. The checkpoint also kept only each shard's first token.

**Fix.** `resolve_tokens` refuses such a token, and the checkpoint keeps the last one of each shard. It has no cost, since the request already read the leader's index.

**Tests.** `test_import_does_not_resume_past_rows_that_a_return_to_a_copy_has_lost` and `test_reembedding_does_not_resume_past_writes_that_a_return_to_a_copy_has_lost`.

**Independent test.** A model that wrote none of the fix resolved the tokens of puts, patches, deletions and keyed retries 17,347 times under kills,
pauses and reindexes. None was wrongly refused.

## After later writes

**Symptom.** Once elections and other writes had made the log as long as before, the token passed.

**Fix.** `resolve_tokens` returns and checks `hashed_tokens`, which have [the feed's hash of the log](feed-cursor-after-rollback.md). The checkpoint
and the cursor store them. A feed cursor was rejected for this, because it needs the action `search` and expires in a reindex.

**Tests.** The cases `longer log` of both tests, and `test_only_later_hashed_tokens_are_refused_after_a_return_to_a_copy`.

**Cost.** One request for each batch with `--checkpoint`, and for each page with `save_cursor`.

**What remains.** Hashes need cluster version 3, and a reindex after the return discards them:
`test_hashed_token_is_refused_after_a_return_to_a_copy_and_a_reindex` is an expected failure. An import records a batch whose hashes fail
or take 5 s without them, so only the log's length checks the batches since its last hashes.

**Independent test.** A model that wrote none of the fix ran 387 imports, which it killed 461 times, and 519 re-embedding calls under kills, pauses and
reindexes. None was refused or wrong. After three nodes returned to copies, with 12,000 later writes and one node emptied, each node refused the
checkpoint and cursor from after the copy and accepted those from before. Without a metadata majority, each batch waits its 5 s, so an import of ten
batches into a shard that still served took 15 s instead of 0.5 s. It found two more gaps:

- After a reindex, the hashed tokens of the new shards replace the stored ones. A copy from before that reindex does not know those shards and skips
  them, so a call that wrote nothing to the new shards resumed. That model fixed it by refusing them: `test_hashed_token_is_refused_after_a_reindex_and_a_return_to_an_earlier_copy`.
- **Open:** a row that `--no-overwrite` skips has no token. If the copy lacks its document, the resumed import succeeds without it:
  `test_import_does_not_resume_past_skipped_rows_whose_documents_are_lost`.

A model that wrote neither fix showed that this needs no later writes, because only the epoch of a replaced shard's token is checked. `resolve_tokens` refused a lost write's token before
a reindex and accepted it afterward, and a count with that token then returned 0 of 200 documents.
