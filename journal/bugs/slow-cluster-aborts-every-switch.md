# A reindex never ended while commits were slow (partly open)

**Found by** two models that tested the operator's tasks and client histories, and wrote none of the code.

**Symptom.** With syncs of 200 ms and one writer, a reindex aborted 14 switches in 120 s, and each attempt held the writes. On four overloaded nodes,
one was still in `following` after 100 s. In the simulator it ended as soon as the disks were fast again, or nobody wrote.

**Cause.** A switch needs several commits in a row, but was always aborted after 0.6 s. That sufficed with syncs of 150 ms or round trips of 100 ms,
and not with 200 ms or 150 ms.

**Fix.** A repeated attempt may last 8 times as long as the commit that began it, from 0.6 to 3 s. A timeout that grows with the aborted attempts was rejected:
faults abort attempts too, and would then lengthen the pause of a fast cluster.

**Test.** `reindex_ends_under_writes_on_slow_disks_and_links`. The same load with syncs of 200 ms failed before. The finder's script now ends after 10 and 11 s, with syncs of 250 and 200 ms.

**Cost.** Where a commit of the metadata takes over 75 ms, a repeated attempt can hold writes for longer than 0.6 s. With syncs of 300 ms the reindex ended, but in one of two seeds
a write reached its deadline during the switch, and was refused.

**Still open** with syncs of 500 ms, where a longer pause would outlast the writes' deadlines, and where only the shards' disks are slow, not the metadata group's.
`reindex_ends_under_writes_with_syncs_of_500_ms` is an expected failure.

**Independent test.** A model that wrote none of the fix saw the finder's reindex end. Beside [one distant node](distant-node.md), a reindex can still abort
every switch.
