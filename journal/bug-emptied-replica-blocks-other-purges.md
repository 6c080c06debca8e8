# An emptied replica blocked the purges of other collections

**Found by** a model that tested the storage fixes, and wrote none of them. It also wrote this fix.

**Symptom.** After 5 MB of writes to a shard with an [emptied replica](bug-full-follower-blocks-purge.md), the purge of another collection
got 504, although that node had 56 MB free.

**Cause.** No checkpoint replaces such a replica's entries, so they must be written again before the WAL is released. That happened only up
to 1/16 of the free space.

**Fix.** During a purge they may take half of the headroom.

**Still open.** A longer log blocks those purges until the replica's own collection is purged, or the disk is enlarged. The node cannot drop
the entries, because they may be one of only two copies. `test_purge_succeeds_beside_an_emptied_replica_with_a_long_log` shows it.

**Test.** `test_purge_succeeds_beside_an_emptied_replica_of_another_collection`.

**Cost.** None known.
