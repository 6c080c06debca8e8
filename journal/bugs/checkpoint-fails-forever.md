# After a transient read error, a replica's checkpoints failed forever

**Found by** the simulator, in one of about 4,000 seeds that a model ran.

**How it showed.** Long after the fault, idle replicas were ready but failed a checkpoint each second. A reindex did not end, and neither did a purge.

**Cause.** A new segment that cannot be read counts as corrupt from then on. A checkpoint that returned this error was only repeated.

**Fix.** It marks the replica as damaged, as a missing file does, so that it is repaired or reopened.

**Test.** `checkpoints_resume_after_reads_of_new_segments_have_failed`. Its first form required one purge of 3 s to succeed, and failed with the
fix too: an idle replica is not repaired at once. It now repeats the purge for up to 40 s, which never succeeds without the fix.

**Cost.** A read error during a checkpoint can cost a repair.

**Independent test.** A model that did not write the fix repeatedly failed the reads of only replicas under writes and purges. They
reopened, and later purges succeeded.
