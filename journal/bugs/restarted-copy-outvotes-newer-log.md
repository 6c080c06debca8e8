# An old copy outvoted the running node that had the write

**Found by** a model that tested the membership, and wrote none of the code.

**Symptom.** Nodes 1 and 2 acknowledged writes and were killed. Node 1 restarted on an earlier copy. With all three nodes running,
20 of 40 documents were gone, and health was green.

**Cause.** A node stores a peer's watermark only with its next batch, so a crash forgets the last one. Nothing then exposed the copy,
and it formed a majority with the lagging node 3.

**Fix.** The election no longer depends on that watermark. If any voter has restarted or reconnected since a leader was known, a pre-vote
needs the grant of every running voter, including one that has answered a handshake and is still starting. The newest log wins.

Storing the watermark before each acknowledgement would also close the gap, but puts a second sync on the path of every write. It was not built.

**Test.** `a_rolled_back_voter_does_not_outvote_a_running_voter_that_forgot_its_watermark`.

**Cost and limit.** A voter that runs but grants nothing, for example on a hung disk, delays such an election by 3 s. It then counts as
unreachable, as does one that dies between its handshake and the election. An ordinary failover waits for nobody more.

**Independent test.** A model that did not write the fix killed all three nodes under writes, and restarted one on an old file copy beside
a lagging one. No acknowledged write was lost in three short runs, with zero, one and two nodes of b27c869.
