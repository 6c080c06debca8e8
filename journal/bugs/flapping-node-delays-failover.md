# A flapping node leaves shards without a leader for up to 2.5 s

**Found by** a model that recorded histories under faults, and wrote none of the code.

**Symptom.** While one node of three was cut off and reconnected every 0.05 to 1.2 s, searches with totals failed through the others, 2 to 7 in 30 s.

**Cause.** By reading: leaderships return to their preferred node as soon as it is live, and the next election [waits for it](large-packet-loss-delays-failover.md) as for a restarted voter.

**Fix.** The election no longer waits. A process that returns from two outages within 10 s gets its leaderships back only after 5 s without another.
A leader that must leave may still hand over to it, and a restart begins a new history.

**Test.** `a_flapping_node_receives_no_leadership_until_it_is_stable`, on simulated time. It replaces a process test that depended on the machine's load.
`requests_through_other_nodes_succeed_while_one_flaps` has that test's requests and assertion.

**Cost.** Leaderships stay unbalanced for those 5 s. The first two outages still cause a failover each.

**Independent test.** A model that wrote none of the fix cut off a node every 0.05 to 1.2 s, by dropping and by resetting. None of 11,700 requests through the
others failed, and the longest took 0.44 s.
