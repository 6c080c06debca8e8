# A build that did not fit kept deletions from freeing a full disk

**Found by** a model that read the code while it fixed [the estimate of garbage](garbage-estimate-counts-rows.md).

**How it showed.** Another program filled a disk while a shard had a pending build. After 70 of its 100 large documents were deleted, nothing was freed in 15 s.

**Cause.** A build keeps the rows that were live when the log called for it, and no shard with a pending build got an early rewrite. A build of several files also began with the oldest, even if only a later one fitted.

**Fix.** While the disk is full and no build runs, such a shard is rewritten for the garbage that its pending builds would keep. A build that does not fit on a full disk continues with its smallest input that has garbage.

**Test.** `test_deletions_free_a_full_disk_whose_shard_waits_for_a_build`.

**Cost.** Such an input is written once by itself, and again in its merge.
