# One connection reset let a rolled-back voter outvote the running node that had the write

**Found by** a model that tested [the fix that caused it](large-packet-loss-delays-failover.md), and wrote none of the code.

**Symptom.** Nodes 1 and 2 acknowledged 800 KB and were killed, and node 2 was rolled back. Node 1 won the next election, but its links were slow.
After one reset of its connections, the documents were gone and health was green.

**Cause.** The [wait for every running voter](restarted-copy-outvotes-newer-log.md) ended once a leader was known, although that leader had replicated nothing.
And a leader that had committed nothing for 1.75 s resigned with `TimeoutNow`, which skips the pre-vote and so the wait.

**Fix.** The wait lasts until the replica's log has a committed entry of the leader's term, and with it every earlier write.
After a restart, a leader without such an entry resigns 3 s later. Ordinary transfers go only to a follower that has the whole log.

Ignoring `TimeoutNow` was rejected: a leader whose followers cannot store its log would win every election.

**Tests.** `a_rolled_back_voter_does_not_outvote_a_disconnected_leader_that_has_replicated_nothing` and
`a_stalled_leader_does_not_resign_to_a_rolled_back_voter_before_the_unanimity_timeout` lost the write before.
`a_leader_that_cannot_replicate_after_a_restart_is_replaced` bounds the cost. The finder's script kept the documents in both of its runs with a reset.

**Cost and limit.** A leader that is elected after a restart and cannot replicate is replaced up to 3 s later. It then counts as unreachable,
as it does if a majority has no space for its entries. The finder's other case, a node whose large packets are lost for the first 3.5 s after its start, stays within
[that limit](../../docs/guarantees.md#limits): its lanes never connect. Nobody can tell whether those entries were acknowledged, so a longer wait would stop shards without any rollback.
`a_rolled_back_voter_does_not_outvote_a_running_voter_whose_lanes_connect_after_5_s` is an expected failure.

**Independent test.** A model that wrote none of the fix kept the documents with a reset, with a reset and a pause, and with 2 s of lost large packets. With 3.5
or 6 s it lost them in all three runs. Histories of 99,000 requests with rollbacks had no violation.

[A later rule](rule-vote.md) removed the timeout.
