# A merge that began during a split failed at its end

**Found by** the simulator (seed 3003710 of `--combine`), once its runs had merges beside splits. A model traced it.

**How it showed.** The publication got 409 `version_conflict`, "a forced recovery may have lost restored data", although no recovery had run. Under `tenant` routing shards split by themselves, so no operator has to start the split.

**Cause.** No split begins during a restore job, but a job can begin during a split. The job records the epoch of each shard, and counts any other list of epochs as a forced recovery. The two children made that list longer.

**Fix.** A shard that is newer than the job's list has the expected epoch of its parent. A recovery of the parent therefore still fails the job.

**Failed attempt.** Extending the list when the metadata routes to the children missed a job that was planned before that step and applied after it.

**Test.** `merge_that_began_during_a_split_is_published_and_fences_the_children`.

**Limit.** The fix changes the result of applying an entry, so it needs cluster version 5. Below that, the restore must be repeated.
`known_issue_merge_that_began_during_a_split_is_published_at_version_4` is its expected failure.
