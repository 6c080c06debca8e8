# Overwrites below 4 KiB fill a small disk (open)

**Found by** a model that tested [the rate limit for large writes](small-disk-stays-full.md), and wrote none of it.

**Symptom.** 32 clients overwrote documents of 3.9 KB that made up 18% of a disk. Writes then kept getting 507 in 5 of 5 runs on 64 MiB and in one on 96 MiB, but in none
on 128 or 320 MiB. In one run a delete got 507 too, and a drop 504. Documents of 4.2 KB filled no disk. Release b27c869 stays full too.

**Cause.** The rate limit exempts entries below 4 KiB, so they take the space of the checkpoint that would shorten the log.

**Not fixed.** No fix was tried. A separate rate limit for small writes should avoid the state.

**Test.** The expected failure `test_small_overwrites_do_not_fill_a_small_disk`, which is not strict, because the writes race with the builds.
It failed on a release build, and passed in 3 of 3 runs on a development build.
