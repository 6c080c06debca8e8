# A merge's end that was retried across the rise to version 5 fenced no write

**Found by** the simulator (seed 8012999 of `--combine`). A model traced it. It was not repeated on real processes.

**How it showed.** `finish_restore` returned, and a client edited six documents. A delayed write of the merge then replaced the edits. `cancel_restore` had the same gap.

**Cause.** Version 4 cannot record [the fence](restore-job-outlives-its-end.md) of a job's end, so the request commits it, and so does each retry. At version 5 a request committed only the recorded fences.
If the first attempt ended the job at version 4 and failed before its fence, and the version rose before the retry, that found no record and returned success.

**Fix.** At version 5, an acceptance also fences its collection if that is older than the rise. The retry of a cancellation, a publication or a replacement fences all such collections, as it does at version 4.

**Test.** `retry_after_the_version_rise_fences_a_merge_that_ended_before_it`, for an acceptance and a cancellation. Both failed without the fix.

**Cost.** One entry in each shard of those collections. Such a request fails with `outcome_unknown` while one of those shards is unavailable. Collections that were created at version 5 are not affected.

**What its tester found.** In an upgraded cluster, the retry of any job's end now needs every collection from before version 5. With a lost response and an unrelated shard without a majority, a finished restore exits with 1, and says to repeat it.
The retry would have to know at which version its job ended, which the metadata does not record. Release 0.6.0 [serves no client at version 4](../design/format-version-6.md), so it has neither the fix nor this cost, and `test_retried_publication_needs_no_unrelated_collection` passes.

That model calls the change of the simulator's check `parent`, which was made with this fix, slightly weaker but acceptable: a premature deletion of a parent can go unreported just after a node's restart.
