# A lower replica count stopped shards beside an idle link that drops large packets

**Found by** a model that tested [the fix for a hung disk](lower-replica-count-keeps-idle-hung-disk.md), and wrote none of it.

**Symptom.** One idle node of three began to lose packets above 1,400 bytes, and health stayed green. A change to two replicas kept it in two of three shards,
which had no leader from their first large write on. With three replicas, every write succeeded. Release b27c869 does the same. No write is lost.

**Cause.** Only a stalled large frame exposes such a link. Heartbeats and the logged target are small, so the node passes for healthy.

**Fix.** Before the planner removes a replica for a lower count, the metadata leader runs [the probes of the health](health-counts-replica-that-stores-nothing.md) on the
shards' nodes. It removes the replicas of those that fail first. That also covers a disk that hung while idle, beside which shards used to keep their extra replicas.

Padding the logged target would take 9 KiB of each shard's log, also on the full disks that a lower count is meant to relieve. Padded frames
on idle connections would change the failure detection of every link, and [padding has saturated slow ones](padded-greetings-saturate-link.md).

**Test.** `test_lower_replica_count_keeps_a_majority_beside_an_idle_link_that_drops_large_packets`, which was an expected failure.

**Cost.** Beside a faulty node, each round of probes delays the planner by up to 2 s. The same fault just after the probe still stops a shard of two replicas, as any fault does.
