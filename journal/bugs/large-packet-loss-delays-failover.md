# A leader whose large packets are lost is replaced only after 5.5 s

**Found by** a model that recorded histories under faults, and wrote none of the code.

**Symptom.** While a leader's outgoing packets above 1,400 bytes were dropped, reads through the other nodes failed after their 5 s.

**Cause.** The stalled lane closes after 2.5 s. By reading, the election then [waits 3 s for every running voter](restarted-copy-outvotes-newer-log.md),
because the leader's small greetings still pass.

**Fix.** The wait applies only if a voter's process has changed since a leader was known, which the boot id of its last greeting shows.
It exists because a crash forgets the watermark that would expose a rolled-back peer. A process that only lost a connection has forgotten nothing.

**Tests.** `an_election_does_not_wait_for_a_disconnected_process_that_has_not_restarted` and `test_reads_succeed_while_the_large_packets_of_their_leader_are_lost`.
`a_lagging_voter_that_kept_running_detects_the_restarts_of_its_peers` covers a rollback beside a voter that did not restart, and passes before and after.
The finder's script failed none of 4,173 reads in two runs.

**Cost.** A disconnected voter that has not restarted is now passed over at once, as a silent one always was. The stalled lane still takes 2.5 s to close.

**Independent test.** A model that wrote none of the fix dropped a leader's large outgoing packets under writes, reads and searches. On three nodes none failed.
On five, six searches with a timeout of 1 s failed in the first seconds, and the longest read took 4.1 s.
