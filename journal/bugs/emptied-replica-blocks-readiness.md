# A node with an emptied replica never became ready

**Found by** a model that tested the storage fixes, and wrote none of them.

**How it showed.** After a purge had [emptied a replica](full-follower-blocks-purge.md), its node was restarted. It was not ready until its disk was enlarged.

**Cause.** Readiness waited for every replica that has a leader.

**Fix.** After 20 s, it no longer waits for a voter whose snapshot is on offer and does not fit. That replica has its log and its vote, as it had before the restart.
`safe_to_stop` still counts it as missing. A node with a new disk has no such voter, and still waits.

**Test.** `test_node_with_an_emptied_replica_becomes_ready_after_a_restart`.

**Cost.** None known.

**Independent test.** A model that wrote none of the fix restarted such a node under load, and it became ready. A peer whose directory was erased
next was not ready after 60 s. By the code, its promotion needs a majority of caught-up voters.
