# At cluster version 4, a write of a published merge reverted later edits

**Found by** the simulator (seed 3005986 of `--combine`), once its runs ended merges with a write in flight. A model traced it.

**How it showed.** The publication of a merge returned, and a client edited six documents. A delayed write of the job then replaced all six edits.

**Cause.** Version 4 cannot record [the fence](restore-job-outlives-its-end.md) of a job's end, so the request must commit it. A cancellation, an acceptance and a replacement did, but a publication did not.
It fenced only the writes that had resolved the job's name before the last change of the metadata.

**Fix.** A publication ends its job through the same function as a cancellation.

**Test.** `delayed_write_of_an_ended_merge_reverts_no_later_write`, which now has all four endings at both versions.

**Cost.** At version 4, one more entry in each shard of a published collection.
