# A change to one replica does not end on slow disks (open)

**Found by** a model that tested [the fix that caused it](bug-one-replica-keeps-damaged-copy.md), and wrote none of that.

**How it showed.** With syncs of 600 ms on all nodes, 3 of 6 shards still had two replicas after 45 s, and health was green. Before that fix, the change took 17 s.

**Cause.** The remaining voter must lead first, but a node with a slow disk declines leaderships.

**Failed attempt.** That voter received the leadership whatever its node's health, and kept it unless it was damaged or stalled. The test then passed with three
slow disks, but not with one, and in the first case 1 of 6 shards still had two replicas after 45 s. Probably a slow follower does not count as caught up.

**Test.** `known_issue_a_replica_on_a_slow_disk_can_become_the_only_one` is an expected failure.
