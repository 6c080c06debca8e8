# A rolled-back disk lost writes beside a running but slow peer

**Found by** a model that checked a history against the promises, and wrote none of the code.

**Symptom.** Nodes 1 and 2 acknowledged 30 writes. Node 2 was rolled back, and started together with the lagging node 3. Node 1 kept running, with a round trip of
180 to 250 ms or syncs of 300 ms. Nodes 2 and 3 denied the documents and acknowledged new writes, and then the groups halted.

**Cause.** Once one peer had answered, a restart waited only 0.3 s for the others. Until its handshake ends, a peer does not count as running in elections either.

**Fix.** A restart waits up to 3 s for every peer whose handshake has not ended, or has only timed out. A refused connection still ends the wait after 0.3 s.

**Tests.** `rollback_is_detected_at_the_start_by_a_slow_peer`, which failed before, and `restart_waits_briefly_for_a_stopped_peer_and_at_most_3_s_for_a_silent_one`.

The finder's script kept all writes in three runs, at 180 ms, 250 ms and with slow syncs.

**Cost and limit.** While a member is silent, such as a paused process or a machine without power, a restart takes 3 s instead of 0.3 s.
A peer that completes no handshake in that time counts as unreachable.

**Independent test.** A model that wrote none of the fix kept all writes at round trips of 250, 300 and 400 ms, and with syncs of 0.6 and 1 s. A drained node's
silent address did not lengthen restarts.
