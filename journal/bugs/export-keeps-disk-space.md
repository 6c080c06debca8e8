# A slow backup beside overwrites fills the disk (open)

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** A disk of 1 GiB held 734 MiB. During a backup at 2 MB/s, 13% of the documents were overwritten, and all writes got 507 until it ended.

**Cause.** An export's view keeps the segments that merges and rewrites replace. Only a lack of memory and a purge end it.

**Failed attempt.** The node had no shard rewritten for space while an export read it. The disk still filled after about 18% of the documents, probably through
the merges that the log calls for, so the change was dropped.

**Not tried.** Ending exports on a short disk would keep writes going, but `backup` gives up after five attempts, so such a cluster would get no backups.

**Test.** The expected failure `test_deletions_free_a_full_disk_beside_an_unfinished_export`. On a loaded machine it failed in 4 of 4 runs, and passed in 4 of 4 without the export.
An earlier test overwrote documents on a disk so small that it could [fill without the export](small-disk-stays-full.md).

**Cost.** None, since nothing was changed.
