# Overwrites below 4 KiB fill a small disk (partly open)

**Found by** a model that tested [the rate limit for large writes](small-disk-stays-full.md), and wrote none of it.

**Symptom.** 32 clients overwrote documents of 3.9 KB that made up 18% of a disk. Writes then kept getting 507 in 5 of 5 runs on 64 MiB and in one on 96 MiB, but in none
on 128 or 320 MiB. In one run a delete got 507 too, and a drop 504. Documents of 4.2 KB filled no disk. Release b27c869 stays full too.

**Cause.** The rate limit exempts entries below 4 KiB, so they take the space of the checkpoint that would shorten the log.

**Partial fix.** The rate limit covers all single writes. A tenant's writes below 4 KiB have [their own share](tenant-takes-write-allowance.md), so its large ones do not stop them.
It also begins at once: each log record reserves its copies and twice its length of the last measured headroom, and when that runs out, the node throttles writes until it has measured again.
A node with an empty directory refuses a volume below 64 MiB, where one entry of 8 MiB with its checkpoint, segment and rewrite could take the disk.

**Still open.** On 64 MiB with overloaded cores, writes were still refused after 10 s in 1 of 9 runs, which left no trace. In passing runs, slow builds let the state file grow to 26 MiB,
and a checkpoint needs that twice.

**Tests.** `test_small_overwrites_do_not_fill_a_small_disk`, which stays an expected failure that is not strict, `writes_reserve_the_headroom_until_the_next_measurement` and
`test_only_an_empty_directory_is_refused_on_a_volume_that_is_too_small`.

**Cost.** Without headroom, small writes can get a 429 too.
