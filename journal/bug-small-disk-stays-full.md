# A small disk stays full with little live data (open)

**Found by** a model that tested the fixes for full followers, and wrote none of them. Another model reproduced it without faults.

**How it showed.** After random faults, a disk of 128 MiB stayed full in 2 of 5 runs, with failing checkpoints or an emptied replica. Overwriting 90 documents of 250 KB
again and again filled it in 3 of 3 runs, and no write succeeded in the next 30 s. So did one overwrite of 175 MB on 320 MiB, for over 5 s, in 4 of 5 runs.

**Cause.** The disk held a state file of 30 to 38 MB and little else but the log, and had 4 to 25 MB free. Only a new checkpoint frees those two, and it must store the
memtables again while the old state file exists. Their builds did not finish either, probably because a memtable of 16 MiB is expected to need 28 MiB.
The limits of memtables do not depend on the disk, and single writes go on without headroom.

**Not fixed.** Refusing writes while the next state file would not fit should avoid the state. That changes the budget of every disk, and was not tried.

**Test.** The expected failure `test_large_overwrites_do_not_fill_a_small_disk`, which is not strict, because the writes race with the builds.

**Cost.** None, since nothing was changed.
