# A lower replica count stops shards beside an idle link that drops large packets (open)

**Found by** a model that tested [the fix for a hung disk](lower-replica-count-keeps-idle-hung-disk.md), and wrote none of it.

**Symptom.** One idle node of three began to lose packets above 1,400 bytes, and health stayed green. A change to two replicas kept it in two of three shards,
which had no leader from their first large write on. With three replicas, every write succeeded. Release b27c869 does the same. No write is lost.

**Cause.** Only a stalled large frame exposes such a link. Heartbeats and the logged target are small, so the node passes for healthy.

**No fix was tried.** Padding the logged target would take 9 KiB of each shard's log, also on the full disks that a lower count is meant to relieve. Padded frames
on idle connections would change the failure detection of every link, and [padding has saturated slow ones](padded-greetings-saturate-link.md).
With either, the same fault just after the change still stops a shard of two replicas.

**Test.** `test_lower_replica_count_keeps_a_majority_beside_an_idle_link_that_drops_large_packets` is an expected failure.
