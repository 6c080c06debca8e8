# A refusal for lack of space outlasted the snapshot

`test_lagging_follower_resumes_after_deletions_without_a_purge` failed in 4 of 40 parallel runs on c6ab2d23.
In the failure in CI, the follower's disk was no longer full, but its replica was not ready for 60 s.

A follower that refuses an append sets `space_refusal_tick`, which keeps it from becoming ready, and a heartbeat does not clear it.
If a snapshot covers the leader's whole log, no further append arrives.

A refusal now keeps a follower that has every committed entry from being ready for one quorum timeout only.
The process test failed 9 of 60 runs before that fix, and 0 of 80 after it.

**Test.** `a_follower_becomes_ready_after_it_refuses_an_append_that_a_snapshot_has_overtaken` delays an append until the follower has its entry from a snapshot and its disk is full.
Without the fix, the follower has every entry and stays unready for the test's 60 s. No trace shows that the process test took the same path.

**Wrong guess.** The first version of the test refused the append before the snapshot, and passed without the fix: an installation starts a new `Group`, which has no refusal.
The refused append must arrive after the follower has its entries. Duplicated frames cannot show it, because the transport discards them.

A temporary log line confirmed the cause. In 8 of 24 runs, the follower had every committed entry while its refusal was still set, and became ready only when that expired. All 24 passed.
