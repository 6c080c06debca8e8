# A leader whose large packets are lost is replaced only after 5.5 s (open)

**Found by** a model that recorded histories under faults, and wrote none of the code.

**Symptom.** While a leader's outgoing packets above 1,400 bytes were dropped, reads through the other nodes failed after their 5 s.

**Cause.** The stalled lane closes after 2.5 s. By reading, the election then [waits 3 s for every running voter](bug-restarted-copy-outvotes-newer-log.md),
because the leader's small greetings still pass.

**Open.** No fix was tried. That wait protects acknowledged writes from a rolled-back voter, so a fix must tell a disconnected process from a restarted one.

**Test.** `test_reads_succeed_while_the_large_packets_of_their_leader_are_lost`, an expected failure.
