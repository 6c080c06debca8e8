# Two followers removed their files at once

**Found by** a model that tested [an earlier fix](discard-leaves-one-copy.md), and wrote none of it.

**How it showed.** With five replicas, one of them emptied, two full followers removed their files to make room for snapshots. Two disks then held the only copies.

**Cause.** Each asked the other voters for any checkpoint, and so each counted the other.

**Fix.** A replica counts only checkpoints beyond the end of its own log, and removes nothing if its log has grown since. Among replicas that act at once, the one
with the longest log has therefore counted none of the others, and its majority holds everything that they held. A purge empties a replica under the same rule.

A grant from the leader was rejected, because it must survive failovers and crashes. A flag that withholds offers during the check would still count a stale checkpoint.

**Test.** The scenario `concurrent_discards_leave_the_files_of_three_of_five_replicas` fails on its first seed without the fix. The finder's process test passes.

**Cost.** The other voters first write a checkpoint, which can add a retry of about 1 s. A peer that is too full for that no longer counts, so the follower waits.

**Independent test.** A model that wrote none of the fix killed the coordinators of purges and paused full followers, with three and five replicas. In
six runs a majority had its files at every sample, and no document was lost.
