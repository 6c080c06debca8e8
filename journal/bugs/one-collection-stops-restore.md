# One collection's error stopped the restore of all

**Found by** a model that tested backups, and wrote none of the code. It found the second case by reading, and the model that wrote the fix found the third.

| How it showed | Cause | Fix |
|---|---|---|
| With one damaged file of a collection with `tenant` routing, nothing was restored | The pass that cuts tenant ranges ended the command | That collection gets equal ranges, and its write reports the damage |
| A repetition created a collection that had been dropped from the job | It wrote every collection that was not published | It leaves out those of the job's backup that the job lacks |
| After the drop of one written collection, no other was published | Its confirmation, or the common publication, ended the command | The error is that collection's outcome |

**Tests.** `test_damaged_collection_with_tenant_routing_stops_no_other`, `test_only_another_backup_creates_a_collection_that_was_dropped_from_the_job` and `test_collection_that_is_dropped_during_a_restore_stops_no_other`.

**Cost.** If only the first of the two passes fails to read a file, the collection is restored with equal ranges.

**What its tester found.** A model that wrote none of the fix found a regression: a restore from another backup silently left out a published collection that the operator had dropped for it. Only a repetition from the same backup leaves one out now, and names it.
