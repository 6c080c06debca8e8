# A follower whose disk hangs prevents the withdrawal of an entry (open)

**Found by** a model that checked histories of real processes against the promises, and wrote none of the code.

**How it shows.** One follower's volume is frozen. Another program fills the other follower's disk while a put of 5 MB is on its way. Deletes then get `no_quorum` until space is freed, in 2 of 2 runs. Reads work. With the frozen node stopped instead, the leader [withdraws](unstorable-entry-blocks-shard.md) the put.

**Cause.** `resign_if_entries_are_refused` counts every follower that answers heartbeats and refuses nothing as able to store the entry. So the leader and the hung follower look like a majority.

**Not fixed.** No attempt was built. That test should probably exclude hung disks, as `lacks_storing_majority` does. It changes when a leader takes a Raft step, and the bug was found too late to test such a change.

**Test.** `known_issue_a_hung_follower_does_not_prevent_a_withdrawal` is an expected failure.
