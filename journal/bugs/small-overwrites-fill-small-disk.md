# Overwrites below 4 KiB fill a small disk

**Found by** a model that tested [the rate limit for large writes](small-disk-stays-full.md), and wrote none of it.

**Symptom.** 32 clients overwrote documents of 3.9 KB that made up 18% of a disk. Writes then kept getting 507 in 5 of 5 runs on 64 MiB and in one on 96 MiB, but in none
on 128 or 320 MiB. In one run a delete got 507 too, and a drop 504. Documents of 4.2 KB filled no disk. Release b27c869 stays full too.

**Cause.** The rate limit exempts entries below 4 KiB, so they take the space of the checkpoint that would shorten the log.

**First fix.** The rate limit covers all single writes. A tenant's writes below 4 KiB have [their own share](tenant-takes-write-allowance.md), so its large ones do not stop them.
It also begins at once: each log record reserves its copies and twice its length of the last measured headroom, and when that runs out, the node throttles writes until it has measured again.
A node with an empty directory refuses a volume below 64 MiB, where one entry of 8 MiB with its checkpoint, segment and rewrite could take the disk.

**What remained.** On 64 MiB with overloaded cores, writes were still refused after 10 s in 1 of 9 runs. One of 16 later runs, with documents of 20 KB, left a trace. A sealed memtable of 16 MiB waited
for its build while the headroom was still positive. Writes then went on for 10 s without headroom, until the state file took 23 MB with 22 MB free.

**Causes.**

- The budget estimated a pending build from the rows that were live now. The build writes those that were live when the log called for it. So overwrites made its reservation shrink, but not its file.
- The rate limit had no end. It admitted writes until the disk counted as full, and their checkpoints kept the build from getting the last margins.
- A state file held the content of replaced rows, which no build reads.

**Second fix.** The budget counts a pending build's inputs as the build reads them, and each memtable with the bytes that the last checkpoint has really stored of it.
Writes without headroom may use the room for a rewrite, but get a 429 before they take that for the memtables' builds and the next checkpoint. State files [omit replaced rows](small-disk-stays-full.md#another-program-fills-the-disk).

**Tests.** `test_small_overwrites_do_not_fill_a_small_disk`, which was an expected failure, `headroom_counts_the_deleted_rows_that_a_pending_build_still_writes`,
`single_writes_without_headroom_leave_the_space_of_the_next_checkpoint`, `writes_reserve_the_headroom_until_the_next_measurement` and
`test_only_an_empty_directory_is_refused_on_a_volume_that_is_too_small`.

**Cost.** Without headroom, small writes can get a 429 too, and near the end of the reserve so can a tenant within its share. If another program fills a leader's disk, that lasts
until the disk counts as full, usually 2 s.

**Runs after the second fix.** 16 runs on 64 MiB with overloaded cores and documents of 3.9 or 20 KB all stayed writable. The old failure is too rare for that alone to prove the fix.
The scenarios of `full_disks.rs` passed on every new seed that was run, from 1001, 2000, 3000, 4000 and 5000 upward: over 500 for the three with overwrites, and 256 to 260 for the other twelve.
They ran on four successive builds with this fix, so the last build had only about 260 and 15 of them.
