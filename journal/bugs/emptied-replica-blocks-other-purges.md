# An emptied replica blocked the purges of other collections

**Found by** a model that tested the storage fixes, and wrote none of them. It also wrote this fix.

**Symptom.** After 5 MB of writes to a shard with an [emptied replica](full-follower-blocks-purge.md), the purge of another collection
got 504, although that node had 56 MB free.

**Cause.** No checkpoint replaces such a replica's entries, so they must be written again before the WAL is released. That happened only up
to 1/16 of the free space.

**Fix.** During a purge they may take half of the headroom.

**Second fix.** A longer log still blocked those purges. The node cannot simply drop the entries, because they may be one of only two copies.
A final round that takes over 1 s now empties such replicas of other collections again, under the [usual rule](concurrent-discards.md).

**Tests.** `test_purge_succeeds_beside_an_emptied_replica_of_another_collection` and `test_purge_succeeds_beside_an_emptied_replica_with_a_long_log`.

**Cost.** Such a purge also has the other shard rewritten without its garbage, and checkpointed. While the replica is being emptied, it stores no
entry. With a long log, the purge still times out unless the other replicas of that shard are a healthy majority.

**Independent test.** A model that wrote none of the fix saw the second test fail in 3 of 3 runs without it. Three purges beside writes to the emptied
replica's shard succeeded and left no deleted text, two of them across a peer's crash.
