# A purge failed at once while a node was restarting

**Found by** a model that followed a lead on real nodes.

**How it showed.** A purge right after a node's restart was a 504 after 10 ms, which claimed that the node "did not answer by the deadline".

**Cause.** The coordinator called each node once. By reading, a node that had just started also failed the purge if it had not yet reached the metadata leader, or a replica that a reindex had replaced was not ready.

**Fix.** The coordinator calls again until the node has been unreachable for 10 s, and then says that it is down. A node waits for the metadata and those replicas during its first 10 s.

**Test.** `purge_waits_for_a_node_that_is_restarting`. On real nodes, the four purges that had failed took 0.6 to 0.7 s.

**Cost.** A purge beside a lost node fails after 10 s instead of at once.

**Independent test.** A model that wrote none of the fix saw a purge still fail at once if the node got SIGTERM during it: the stopping node answered with an error, which was final.
It now refuses the call instead, so the coordinator asks again. The test is `test_purge_waits_for_a_node_that_is_stopped_and_started_during_it`.

**Second independent test.** Another model still saw 7 failures in 140 restarts by SIGTERM. The restarted node had the purge entry, but had missed a later one that its peers had truncated. A snapshot then replaced the replica that the purge
was waiting for. The node now repeats its part with the new replica. `purge_continues_with_a_replica_that_a_snapshot_replaces_after_a_restart` failed before, for stops 32 to 44 ms after the purge began. Slow disks and SIGKILL did not reproduce it in the simulator.
