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

## A second failed attempt

A node without headroom ended the exports that kept over one margin of replaced files. `backup` took the chunks of an interrupted attempt as its base, so that the next export waited only for the upload of the missing
documents, and an attempt that got further did not count toward the five. `experiments/export-eviction/eviction.patch` has both, for the parent of commit `f1040a44`.

On a disk of 1.4 times its data, with a `backup` that was paused nine tenths of the time, 366 of 510 overwrites got a 507 before, and none of 1,170 after it. The backup took 72 s instead of 31 s. That was one run each.

A model that wrote none of it then ran an unthrottled backup of 778 MiB on 1 GiB, the documented size, beside 40 overwrites per second. It failed in 5 of 6 runs, and in none of 5 without the change.
Such a disk rewrites segments all the time, so each export ended after about one rewrite, and each attempt had to list the shard from its first page. No backup is worse than a 507, so the change was undone.

A fix needs an export that can continue on a newer view, for example in the order of the keys, with a last pass over the changes.
