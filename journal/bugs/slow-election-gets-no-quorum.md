# A failover beside a slow disk got `no_quorum`

**Found by** a model that tested the refusal for hung logs, and wrote none of it.

**How it showed.** One of three nodes had syncs of 0.7 to 1 s, and another was killed. Up to 12 of 200 writes got `no_quorum` at once, although the election then succeeded. Release 0.4.0 held them until it had.

**Cause.** It is a cost of [the refusal for hung logs](hung-majority-holds-writes.md). That timer runs through a whole election, and a peer reported only that its disk was slow, not whether it hung.

**Fix.** Every frame now says whether the sender's disk hangs, in a spare bit of its version byte. A disk hangs once one operation of the log's thread, or one read, has lasted 1.5 s. Only such a voter, or a full or silent one, counts against a majority.

**Failed attempt.** The age of the append in flight is no measure. It may wait behind the two syncs of the identity files, so syncs of 1 s looked hung.

**Test.** `failover_beside_a_slow_disk_refuses_no_write`, which was an expected failure.

**What its tester found.** A model that wrote none of the fix made the writes of a majority fail with `EIO`, and every write was held until its deadline. The jobs between the retries of an append counted as progress.
They no longer do after a failed append (`followers_whose_writes_fail_are_no_storing_majority`).

**Cost.** The bit needs cluster version 5. Until then the refusal remains.

**Still open.** With syncs above 1.5 s, writes are refused during a failover. `known_issue_failover_beside_a_disk_with_earlier_syncs_of_3_s_refuses_no_write` is the expected failure.

**Second failed attempt.** A disk counted as hung only once an operation had also lasted twice as long as its last sync, up to 10 s. That test then passed. But a model that tested the change noted that a disk which hangs after a slow sync
would hold writes for up to 10 s, against the promised refusal within 2 s. That is worse than an error that clients retry, so it was undone.

No other threshold helps: for its first 2 s, a sync of 3 s equals a hang.
