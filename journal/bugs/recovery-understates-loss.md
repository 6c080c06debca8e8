# A forced recovery understated what it lost

**Found by** two models that tested the membership and reindexing, and wrote none of the code.

**Symptom.** The report said "versions above 32", but the acknowledged versions 4 to 23 were gone. After a reindex, no lost document was above the reported version.

**Cause.** It reported the end of the kept log. Another leader may have committed other entries at its uncommitted indexes, and a reindex
copies documents with their earlier versions.

**Fix.** It reports the commit index, which a new call provides. It reports 0 where nothing can be guaranteed: the replica missed the end of
a reindex, is halted, or runs an earlier release, which does not answer that call.

**Tests.** `report_does_not_count_an_uncommitted_tail_as_kept`, `report_counts_nothing_as_kept_by_a_replica_that_missed_the_end_of_a_reindex`.

**Cost.** The report can name writes as possibly lost that are kept.

**Independent test.** A model that did not write the fix ran 157 random recoveries under load at the versions 1 to 3, around reindexes,
drains and restarts. No lost write was at or below the lowest reported version.
