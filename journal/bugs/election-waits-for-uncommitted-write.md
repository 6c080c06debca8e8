# An election waits for a log that is newer only by uncommitted writes (partly open)

**Found by** a model that wrote [the reports of logs](election-waits-for-hung-disk.md), by reading.

**How it showed.** In the simulator, node 2 was down, and the links of the leader, node 1, began to drop large frames. It logged a write that nobody received. When node 2 returned, nodes 2 and 3 elected no leader.

**Cause.** Node 1 reported only its last entry. That looks the same as a write which node 2 acknowledged and then lost in a rollback.

**Fix.** A process that has led the term of its last entry, and has stepped down, knows that it did not commit the entries behind its commit index. It reports their number.
Only a later leader can have committed them, with a majority that lacks the reporter, whose log would otherwise end in that leader's term.
A candidate ignores those entries if each such majority includes a voter that has granted its pre-vote and has not restarted. That voter would have the entries, and so the candidate too.

**Why the rest cannot be fixed safely.** In each remaining case, all running nodes have the same bytes as in a history with an acknowledged write that only the faulty node still has.

| Case | The history that looks the same |
|---|---|
| Both other voters have restarted | They received the write, elected a leader, acknowledged the write, and were rolled back |
| The faulty node has restarted since it led | It committed the write with a voter that was then rolled back. The commit index is stored lazily |
| The faulty node was a follower | Its leader committed the write with it, crashed before it said so, and was rolled back |

**Tests.** `a_restarted_voter_does_not_wait_for_a_write_that_its_leader_has_abandoned`. The wait remains in `a_committed_write_before_an_abandoned_one_is_awaited`, and in
`an_abandoned_write_that_a_later_leader_has_committed_on_rolled_back_disks_is_awaited`, which is the first row's history. `known_issue_a_restarted_majority_does_not_wait_for_an_uncommitted_write` is the expected failure.

**Cost.** A report has up to 3 more bytes.
