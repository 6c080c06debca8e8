# A second full follower left one copy of a shard

**Found by** a model that tested the last fixes, and wrote none of them.

**How it showed.** A purge empties the replica of a full node 3. Node 2 then fills and falls behind. After deletions and a second purge, node 2 removes its files
to make room for the smaller snapshot. Node 1 was killed and emptied at that moment, and in both runs no node had the shard's files afterward.
In three runs without the second purge, nothing was removed, and the document count was right after the same loss.

**Cause.** `discard_state_if_blocked` took a commit beyond its log as proof that a majority of others has files, but an emptied replica acknowledges entries too.

**Fix.** It first asks the other voters for a checkpoint, as a purge does.

**Test.** `test_lagging_follower_keeps_its_files_while_another_replica_is_emptied`.

**Cost.** Such a follower waits until a disk is enlarged.

**Independent test.** The finder repeated the case. Node 2 kept its files, the purge got 504, and the count was right after the loss of node 1. With five replicas, two
followers that check at once still count each other. That showed in 2 of 4 runs that repeatedly paused the emptied node, and in none of 6 others. It was
[fixed later](concurrent-discards.md).
