# A change to one replica did not end on slow disks

**Found by** a model that tested [the fix that caused it](one-replica-keeps-damaged-copy.md), and wrote none of that.

**How it showed.** With syncs of 600 ms on all nodes, 3 of 6 shards still had two replicas after 45 s, and health was green. Before that fix, the change took 17 s.

**Cause.** The remaining voter must lead first, but a node with a slow disk declines leaderships.

**Failed attempt.** That voter received the leadership whatever its node's health, and kept it unless it was damaged or stalled. The test then passed with three
slow disks, but not with one, and in the first case 1 of 6 shards still had two replicas after 45 s. The slow voter's heartbeat response carries its new term before
its vote is durable and its vote requests leave. The old leader steps down and wins again, so each transfer only cost an election.

**Fix.** The remaining voter no longer has to lead. It learns the target from [the log](replicas-removed-before-parity.md), and its heartbeat responses say
that it is not ready until it has verified its files. The leader accepts only a response whose commit index covers that entry, and a follower is not ready while a
committed configuration waits for its disk. No message changes.

**Test.** `a_replica_on_a_slow_disk_can_become_the_only_one`, which was an expected failure.

**Cost.** The remaining voter receives no leadership transfer while it prepares. A follower of an earlier release reports that it is ready without a verification.

**Independent test.** A model that wrote none of the fix delayed every sync by 300 ms, and the change ended with three slow disks. With one slow or full disk, all shards
reached one replica, but two then began to move to that node and kept a recovering second replica there, as before the fix.
