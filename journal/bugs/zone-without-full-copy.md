# With more replicas than zones, a zone lacked some shards

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** With 4 replicas in 3 zones, rebalancing left shards with two replicas in each of two zones. After the loss of those, `recover` kept 2,295
of 2,400 documents.

**Cause.** Placement had only an upper limit for each zone.

**Fix.** No zone gets a second replica of a shard while another has none. The first attempt applied that to the metadata voters too, whose single pass
then chose only four; every node holds the metadata anyway.

**Test.** `each_zone_keeps_a_full_copy_with_more_replicas_than_zones`, which fails without the rule.

**Cost.** Existing shards with such a placement move one replica.

**Independent test.** A model that wrote none of the fix changed replica counts, reindexed and drained with zones of 3, 3 and 1 nodes. Going from 5
replicas to 4 removed the small zone's only replica of up to 4 of 12 shards, until a repair copied them back. A removal now prefers a zone with two
(`lower_replica_count_removes_no_only_replica_of_a_zone`, which failed before).
