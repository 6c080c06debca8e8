# An election that needed a slow voter took 45 s (partly open)

**Found by** a model that tested disk faults.

**Symptom.** With one of three nodes dead and syncs of 3 s on another, a shard had no leader for 45 s.

**Cause.** The candidate timed out and began a pre-vote, in which `raft-rs` ignores votes. The slow voter's grant of that pre-vote then started the next term.

**Fix.** A grant of the current term resumes the campaign, with its earlier votes. That is safe, because a pre-vote changes neither term, vote nor log.
A voter ignores pre-votes while its own vote is not durable.

**The first fix was incomplete.** When an unrelated change shifted the test's timing, the slow node won, and at once transferred its leadership. That second election
waited for its disk again. A node with slow appends now keeps a group that has no majority without it.

A trace of the system calls then showed that four of seven syncs saved the identity files. They are saved when the log is idle, and a slow append counted as
idleness. That check now runs behind the append, and the disk's probe record waits 100 ms for real ones. In 12 runs, the shard then served after 9 to 12 s, instead of 15 to 24.

**Later attempts.** With 60 nodes on four cores, 4 of 20 runs took 15 to 18 s, because a save of the identity files had just begun. Moving the periodic save
to other threads left 3 of 20, and was not kept. In two of those the appends still waited for a save, probably a greeting's, and the third needed a second term.

A second attempt gave every save a thread of its own. With 30 nodes on four cores, all 20 runs took 9 or 12 s, both with it and without it.
So it showed no gain, and was not kept.

**Third attempt.** The periodic save now has a thread of its own, and raises no revision of the identity. That revision was what the first attempt had missed: each greeting of the dead node then saved the files again, on the log's thread.
An append that runs beside the save stores the peers' watermarks too. It costs one thread.

**Still open.** All 12 runs then passed, with 12 nodes on five busy cores. But nothing rules out the second term, which one earlier run needed, so the last test below remains an expected failure that usually passes.

**Tests.** `an_election_waits_for_one_sync_of_a_slow_voter`; `test_slow_save_of_the_identity_files_delays_no_write`, which failed before the third attempt; and `test_election_with_a_slow_voter_ends_within_five_syncs`.

**Cost.** An ignored pre-vote is repeated after 40 ms or more.

**Independent test.** A model that did not write the fix paused a node again and again while one or two others took 0.3 to 1.5 s for each sync, also beside a node of b27c869. No acknowledged write was lost, and no read was stale.
