# A small disk stays full with little live data

**Found by** a model that tested the fixes for full followers, and wrote none of them. Another model reproduced it without faults.

**How it showed.** After random faults, a disk of 128 MiB stayed full in 2 of 5 runs, with failing checkpoints or an emptied replica. Overwriting 90 documents of 250 KB
again and again filled it in 3 of 3 runs, and no write succeeded in the next 30 s. So did one overwrite of 175 MB on 320 MiB, for over 5 s, in 4 of 5 runs.

**Cause.** The disk held a state file of 30 to 38 MB and little else but the log, and had 4 to 25 MB free. Only a new checkpoint frees those two, and it must store the
memtables again while the old state file exists. Their builds did not finish either, probably because a memtable of 16 MiB is expected to need 28 MiB.
The limits of memtables do not depend on the disk, and single writes went on without headroom.

**Fix.** While bulk writes wait for a replica's disk, a leading node accepts only one margin of single writes from 4 KiB in 4 s, and refuses the others with 429.
Refusing all of them was rejected, because a long merge can keep a large disk without headroom for minutes.

Counting the replaced rows of memtables against the headroom was tried too. It neither sufficed nor changed a result beside the rate limit, and was left out.

**Tests.** `fast_overwrites_of_many_documents_do_not_fill_small_disks` and `fast_overwrites_of_one_document_do_not_fill_small_disks` fail without the rate limit.
`test_large_overwrites_do_not_fill_a_small_disk` was an expected failure. With 4 to 16 writers of 250 KB on one and three nodes, writes stopped in 5 of 6 runs
on 128 and 320 MiB before the fix, and in none of 20 runs on 64 to 320 MiB after it.

**Cost.** Meanwhile such writes are limited to 16 MiB/s per node on disks from 4 GiB, and to 0.5 MiB/s on 128 MiB, also if only a follower lacks headroom. The limit ends once that is full.

Writes below 4 KiB [got the limit later](small-overwrites-fill-small-disk.md).

**Independent test.** A model that wrote none of the fix overwrote documents of 4.2 KB to 1 MB on one to three disks of 64 to 320 MiB. All 13 runs stayed writable.
Documents of 3.9 KB still filled disks below 128 MiB.

## Another program fills the disk

**How it showed.** Four clients overwrote 90 documents of 250 KB on one or three disks of 128 MiB, another program filled those, and 82 of the documents were deleted.
In 8 of 8 runs nothing was freed within 15 s, and each node kept 45 to 70 MiB.

**Cause.** The state file stored the deleted rows with their content, so deletions never made the checkpoint smaller. A build would have, but it is expected to take 1.75 times its text,
is padded to 2 MiB, and frees nothing before a further checkpoint.

**Fix.** From format version 5, a state file has only the key and the version of the rows that a sealed memtable's build does not read. A short disk has its shards purged, which seals their memtables. The checkpoint
therefore needs only the bytes of the live documents that are in no segment. The active memtable keeps all rows, because their bytes decide when it is sealed.

Of the same 8 runs, 7 then freed their disks. In the other, half of the reserve was gone, and the remaining documents exceeded it. That limit is [the one of release 0.1.0's disks](disk-filled-by-first-release.md).

Storing each memtable in files of its own, so that a checkpoint writes only new rows, was considered and not built. Repairs and parity would have to rewrite those files.

**Tests.** `test_deletions_free_a_full_disk_whose_documents_are_in_no_segment` and `checkpoint_needs_no_space_for_purged_rows_and_leads_to_the_same_segment`.

**Cost.** None was found.

## A burst of overwrites filled a disk of 6 MiB

The cause was [the padding of state files](padded-state-file-fills-disk.md), which is fixed. These attempts came before it was found.

`fast_overwrites_of_many_documents_do_not_fill_small_disks` runs two seeds, and began to fail after unrelated changes. About 4% of all seeds failed, in release 0.3.0 too.
In the traces, up to 2 MB are logged between two measurements of the disk, before the rate limit begins. A state file of 2 MB then takes the rest of the space.
Either no checkpoint fits afterward, or the log has no space for its queued records, and the record that would free the previous state file waits behind them.

| Variant | Failed seeds |
|---|---:|
| Release 0.3.0 (the first is seed 61) | 7 of 193 |
| Version 4 | 2 of 51 |
| A: measure the disk after each margin of log records | 7 of 134 |
| A, and B: the reserve holds the next state file | 6 of 80 |
| A, and C: a state file leaves two margins | 6 of 100 |
| D: writes leave one margin of an estimate that counts running checkpoints | 2 of 60 |
| C and D | 6 of 80 |
| A and D | 3 of 70 |

No variant helps, and C also refuses the checkpoints that would free the disk. With D, the log still queued more than the free space. Untested explanations are the entries
that a follower accepts in one iteration of the driver, and the entries that are written again. The simulator also limits the reserve file, which is meant to cover queued
records, to 64 KiB. The variants are in `experiments/small-disk-variants/variants.patch`, for commit `6fc98700`, behind the environment variables `FA` to `FD`.
