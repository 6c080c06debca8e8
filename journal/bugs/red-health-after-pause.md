# Health was red for one request after a leader's node paused

**Found by** a model that tested [the fix of health beside a distant node](distant-node.md), and wrote none of it.

**Symptom.** A request just after the pause reported `no_leader`, 2 s later, when the shards had long had new leaders. Release b27c869 does so too.

**Cause.** The survey waited 2 s for the paused node. That used up the 1 s in which health [repeats its survey](red-health-without-a-fault.md),
so it answered with the reports from before the failover.

**Fix.** Health reports `no_leader` only from reports that it requested after that 1 s.

**Test.** `health_waits_for_the_failover_of_a_leader_that_has_just_paused`, which failed before.

**Cost.** At most one more survey in a request that finds a group without a leader.

**Independent test.** A model that wrote none of the fix requested health 5 to 200 ms after each of 132 pauses, kills and partitions, also in mixed and held clusters
of both releases. It was red whenever a majority was paused, and otherwise yellow.
