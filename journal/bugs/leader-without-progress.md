# A leader that could not commit or apply kept its role

**Found by** two models that checked histories and stressed the disks, and wrote none of the code.

**Symptoms.** With one follower down, and the other's disk hung or its large packets dropped, writes were queued for as long as the fault
lasted. A leader whose large packets were dropped, or whose disk reads hung, was never replaced, and health could be green.

**Cause.** Only heartbeats counted as contact. They need neither a disk nor a large packet.

**Fix.** `multiraft/src/group/stalls.rs` measures progress itself.

- A leader whose commit index has stood still for 1.75 s refuses writes, and health is red. It still serves reads. It does not step
  down, because a majority that is merely slow would then never commit.
- It resigns if healthy followers are a majority without it. Each unapplied megabyte adds 1 s, so that a large entry crosses a slow link.
- A leader that has applied nothing for 1 s hands over to a follower that does apply.

**Failed attempt.** With the refusal alone, large writes still ended as `outcome_unknown`: the coordinator went on to the follower, over the broken link.
It now asks only the leader again.

**Tests.** `stalls.rs` in `multiraft` and in the simulator's scenarios.

**Cost and limits.** Syncs above 1.75 s on a majority make writes wait, and end as `no_quorum` at their deadline. On an idle shard the time counts
from the first write. A sole replica waits for its disk. [Reads that hang while no entry is applied](idle-leader-with-hanging-reads.md) were fixed later.

**Independent test.** A model that did not write the fix froze both followers' disks: the first write was undecided, and the next six were refused at their deadlines and
never applied. A leader whose outgoing large packets were dropped was replaced in 2 s. It found that [a loss in both directions goes unnoticed](leader-loses-large-proposals.md),
and [a regression on slow links](leaders-resign-on-slow-links.md). It did not try hanging reads.
