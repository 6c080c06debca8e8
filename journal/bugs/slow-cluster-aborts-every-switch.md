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

**Independent test.** A model that wrote none of the fix saw the finder's reindex end. Beside [one distant node](distant-node.md), a reindex can still abort
every switch.

## Second fix

The timeout followed only the metadata's commits, and ended at 3 s. So a reindex never ended with syncs of 500 ms, with slow disks under only its shards, or beside a distant leader.

After an aborted attempt, the metadata leader now commits an entry without effect in the metadata and in every old and new shard, twice. The next attempt may last 8 times the shorter of the two rounds,
from 0.6 to 20 s. A round that fails counts as fast, so a fault does not lengthen the pause. Progress reports wait 10 s for their commit instead of 2 s.

**Tests.** `reindex_ends_under_writes_if_only_its_shards_have_slow_disks`, `reindex_ends_under_writes_beside_a_distant_leader` and `reindex_ends_under_writes_although_its_switch_outlasts_their_timeout`.
In two seeds each, the reindex ended after 49 and 57 s of simulated time with syncs of 500 ms, and after 142 and 150 s with 800 ms.

**Cost.** A switch on a slow cluster holds writes for longer than before.

**Still open.** With syncs of 500 ms, one write takes about 2.5 s in the simulator, and a switch needs five commits in a row. Writes with the default timeout of 5 s fail during it.
`reindex_ends_under_writes_with_syncs_of_500_ms`, which also allows only 40 s, remains an expected failure.

**Why the longer pause stays.** Release 0.4.0 promised to abort a switch after at most 3 s, so this promise is weaker now. It differs only where a commit takes over 375 ms. There the old limit held the writes for 3 s in every attempt,
and the reindex never ended, which is worse than one pause. No limit satisfies both promises on such disks, unless a switch needs fewer commits.
