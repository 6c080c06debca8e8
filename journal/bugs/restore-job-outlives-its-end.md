# A cancelled merge reverted later writes

**Found by** a model that tested backups, and wrote none of the code.

**How it showed.** `cancel-restore` or `finish_restore` returned, and clients edited documents. A bulk request of the job, still in flight on a paused node, then reverted 90 of 100 edits and revived deleted documents.

**Cause.** A node resolves a job's name once, and then commits the parts of a request. Only a publication committed [the fence](rule-restore.md#delayed-writes-of-a-merge) against them. A bulk request without an
`Idempotency-Key` was never fenced.

**Fix.** Each entry that takes a surviving collection out of a job (publication, acceptance, cancellation, replacement) records a fence in the metadata. The request commits it in the shards before it returns, and
otherwise the metadata leader does. The job is listed as ending meanwhile. The node gives a job's bulk request a key if it has none, and a change of synonyms checks its job in the state that it is planned on.

Version 4 cannot record the fence, so only the request commits it. A retry no longer finds the job's collections there, and fences all.

**Tests.** `test_delayed_writes_of_ended_merges_overwrite_no_later_edit`, at both versions. In the simulator, `delayed_write_of_an_ended_merge_reverts_no_later_write` and
`cancelled_merge_is_listed_as_ending_until_its_shard_has_the_fence`.

**Cost.** One entry for each shard and one of the metadata, for each such transition. A cancellation fails with `outcome_unknown` while a shard of a merge is unavailable.

**Not changed.** A delayed import of deleted documents' external versions is not fenced. It only raises those versions, and changes no document.
