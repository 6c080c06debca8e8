# A build with parity took the last space of the log

**Found by** a model that ran `change_to_one_replica_frees_full_disks_and_waits_for_the_parity` on more seeds.

**How it showed.** In 2 of 84 seeds, a change to one replica on full disks never ended. In the trace of seed 1, a rewrite left no free byte, and the disk stayed so.

**Cause.** The build reserved the size of its input, without the parity that it adds. That took the space which a reservation leaves to the log, so the checkpoint that frees the input could not be logged.

**Fix.** The reservation includes the parity. None of 100 seeds then failed.

**Test.** Seed 1 of that scenario failed without the fix.

**Cost.** A build with parity needs 1% and 12 KiB more free space.
