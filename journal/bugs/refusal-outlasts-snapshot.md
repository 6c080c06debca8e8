# A refusal for lack of space outlasted the snapshot

`test_lagging_follower_resumes_after_deletions_without_a_purge` failed in 4 of 40 parallel runs on c6ab2d23.
In the failure in CI, the follower's disk was no longer full, but its replica was not ready for 60 s.

A follower that refuses an append sets `space_refusal_tick`, which keeps it from becoming ready, and a heartbeat does not clear it.
If a snapshot covers the leader's whole log, no further append arrives. This cause comes from reading the code, not from a trace.

A refusal now keeps a follower that has every committed entry from being ready for one quorum timeout only.
