# One distant node causes elections and red health (partly open)

**Found by** a model that tested the fixes of elections and health, and wrote none of them.

**Symptom.** One node of three had a round trip of 250 ms. Health was red at times, a reindex under writes aborted 7 switches in 30 s, and the nodes counted 158 failovers.
No write failed. At 500 ms, that node's health stayed red, and linearizable searches of its shard reached their deadline. At 120 ms, every request and reindex succeeded.
Release b27c869 has the elections too.

**Causes.** Health gave its read of the metadata 0.5 s, and that takes up to two round trips. A voter campaigns 80 to 160 ms after its vote, so it deposes a distant winner
before that one's first message arrives, and the next leader transfers the leadership to it again. The [timeout of a switch](slow-cluster-aborts-every-switch.md) follows only the metadata's commits.

**Fix.** Health and `safe_to_stop` give that read 1 s. `health_is_green_beside_a_metadata_leader_with_a_round_trip_of_300_ms` failed before.

**Cost.** Without a metadata majority, `safe_to_stop` can take 1 s instead of 0.5 s.

**Failed attempt.** Voters waited 350 ms after the vote of a transfer. The failovers ended, but the distant node then kept its leaderships: every write of its shards took 0.5 s,
and a reindex that had ended within 5 s did not in 30 s. It was undone.

**Second fix.** A leader hands over to the preferred leader only if its last measured round trip to that node is at most 100 ms. The samples that detect stalled lanes supply it. So the near nodes keep the leaderships, and writes stay fast.
The cost is that leaderships are not balanced across longer links, and that the first transfer on a new connection waits up to 250 ms for a sample.

`a_distant_preferred_leader_causes_no_election_and_leads_once_it_is_near` replaces the expected failure `a_transfer_to_a_distant_voter_completes`, which required what the failed attempt did.

**Third fix.** Health took a read of over 1 s for a missing leader, although it saw that leader and its majority. It now waits up to 4 s while it does.
`health_is_green_beside_a_metadata_leader_with_a_round_trip_of_600_ms` was an expected failure.

**Still open.** A linearizable search takes two round trips, which exceeds its default timeout from 500 ms. And a node that leads already and then becomes distant keeps its leaderships. A reindex [now ends](slow-cluster-aborts-every-switch.md#second-fix) beside such a node.

**Independent test.** A model that wrote none of the fix gave each of three idle nodes a round trip of 150, 250 and 350 ms in turn. All 207 health responses were
green. Without a majority, health was red and `safe_to_stop` false after 1 s.
