# A rolled-back voter validated a deleted hit

**Found by** a model that checked histories of real processes against the promises, and wrote none of the code.

**How it showed.** The link between the leader A and node C was cut, and A and B acknowledged a deletion. Both were killed, and B restarted on a block-level snapshot
from before the deletion. Default searches on C returned the document for up to 3 s, although A ran and B reached it.

**Cause.** The crash lost A's last watermark of B, so B passed the handshake. [Elections](restarted-copy-outvotes-newer-log.md) allow for that, but the votes on hits did not.
A replica voted as soon as its state machine was open, so B and C were a majority that knew no deletion.

**Fix.** A replica abstains until its log ends in the term of a leader that its process has heard from, or is. That log has every entry that earlier terms have committed.
And that leader's process has seen all its acknowledgements of this term, so the handshake would have exposed their loss. The rule is in `ReplicaHandle::inspect_tail`, which all four
users call: votes on hits, early votes, probes and the confirmation of a shard's configuration. A replica that reopens with its log keeps the state, and the child of a split inherits it with its parent's proof.
No message or stored byte changes.

Waiting for `is_ready`, or for every committed entry, was rejected by reading. A follower with a full disk would never vote again after a restart, and neither would a leader that cannot commit.

**Tests.** The scenario `rolled_back_voter_does_not_validate_a_deleted_hit` returned the document without the fix.
`a_restarted_follower_votes_on_hits_once_it_hears_from_its_leader_although_it_cannot_catch_up` in `multiraft` checks when the abstention ends.
The finder's script returned the document in 0 of 8 attempts, and in 0 of 4 with the link healed. Before the fix, it did in 3 of 4 attempts for the finder, and in 1 of 4 on a busier machine.

**Cost.** If a majority needs a restarted replica, a validated search waits for a leader. The time to the first answer of node C, in virtual milliseconds over 8 seeds:

| Fault | Before | After |
|---|---|---|
| The leader is killed | 0 to 1 | 0 to 1 |
| All three nodes restart | 144 to 164 | 144 to 164 |
| The leader and B restart | 30 to 68 | 31 to 97 |
| The leader is killed, and B restarts | 317 to 382 | 317 to 382 |

Where that majority can elect no leader, because it waits for a voter with a newer log or cannot store a vote, such searches now fail as reads by id do. So do they while the restarted replica cannot store any entry
of the new leader's term. Those cases were not measured.

**What its tester found (open).** A model that wrote none of the fix got no deleted hit from rollbacks and bit flips, but measured that last cost. A follower with a full disk lags, and restarts after a change of the leader, as in a rolling restart. It then abstains for as long as it is full.
When another node dies, all default searches fail, which worked before; reads by id and writes failed then too. A leader could vouch for a lagging log, but that changes the protocol, and was found too late to test. The fix stays, because a deleted document that reappears is worse.
`test_searches_continue_after_the_restart_of_a_full_follower` is an expected failure.
