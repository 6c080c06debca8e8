# A slow backup beside overwrites fills the disk (partly open)

**Found by** a model that tested the operator's tools, and wrote none of the code.

**How it showed.** A disk of 1 GiB held 734 MiB. During a backup at 2 MB/s, 13% of the documents were overwritten, and all writes got 507 until it ended.

**Cause.** An export's view keeps the segments that merges and rewrites replace. Only a lack of memory and a purge end it.

**Failed attempt.** The node had no shard rewritten for space while an export read it. The disk still filled after about 18% of the documents, probably through
the merges that the log calls for, so the change was dropped.

**Partial fix.** A full node ends the exports of a shard that has lost documents and over 1/32 of its bytes since they began, so deletions free the disk. `backup` then reads that shard again.

**Still open.** Overwrites end no export. That would keep writes going, but `backup` gives up after five attempts, so such a cluster would get no backups.

**Tests.** `test_deletions_free_a_full_disk_beside_an_unfinished_export`, which was an expected failure. `test_overwrites_that_fit_succeed_beside_an_unfinished_export` is one.

**Cost.** Deletions on a full disk can use up the attempts of a backup.
