# A flapping node leaves shards without a leader for up to 2.5 s (open)

**Found by** a model that recorded histories under faults, and wrote none of the code.

**Symptom.** While one node of three was cut off and reconnected every 0.05 to 1.2 s, searches with totals failed through the others, 2 to 7 in 30 s.

**Cause.** By reading: leaderships return to their preferred node as soon as it is live, and the next election [waits for it](bug-large-packet-loss-delays-failover.md) as for a restarted voter.

**Open.** No fix was tried. A leadership should return only after a stable period.

**Test.** `test_searches_through_other_nodes_succeed_while_one_flaps`, an expected failure that depends on timing.
