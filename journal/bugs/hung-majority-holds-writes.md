# A shard whose majority's logs hung held writes, or called them an overload

**Found by** the simulator (seed 413 of `--split --chunks`, and 93000098 with `--reindex`). A model that wrote none of the code traced both causes, and repeated them on real processes.

**How it showed.** 4 s after both followers' `fdatasync` had hung, a write with a timeout of 15 s got its `no_quorum` after 14.9 s. With 32 MiB of pending entries, writes got 429 for the whole outage.

**Causes.**

- The leader refused at once, but the coordinator could not tell it from a leader that is merely cut off, and repeated the write.
- If the leader's own log hung, it handed over to a node that could not be elected, and every replica answered that an election was under way.
- The leader tested its backlog before the stall, although entries that cannot commit never leave the backlog.
- A follower that waited for its reserve file to grow had no append in flight, and so did not notice that its disk hung.

**Fix.** A replica concludes that no majority stores entries once it has waited 1.75 s for a commit or a leader, and the voters that are down or report a slow disk leave no majority.
That cause precedes all others, also a lack of memory. A leader says so with `Refusal::NoStoringMajority`, which ends the retries. Without a leader, every replica refuses, which ends them too.
A node that waits for its reserve file syncs a small record meanwhile.

A stall alone no longer names a missing majority if something else explains it. With full disks the error is `disk_full`, and behind a transfer that moves, the write is appended.

| Option | Result |
|---|---|
| End the retries at any stall | Followers that are behind with applying drop appends too, so an overload would fail writes that only have to wait. Not built |
| A flag for a hung log in every frame | The header has no free bit, and the flag of a slow disk is set after 1 s already |

**Tests.** `leader_whose_followers_hang_holds_no_write`, `election_that_hung_logs_prevent_holds_no_write`, `backlog_behind_hung_logs_is_no_overload`, `followers_that_hang_before_a_large_append_hold_no_write` and `write_behind_a_slow_transfer_is_not_refused_for_a_missing_majority`.
The simulator's `refusal` check now also limits the latency. That showed one more fault: a node that shares no group with a paused one notices it up to 1.25 s late, and
counted the silence from then, so it held writes for 3 s. It now counts from the last frame (`node_without_a_replica_holds_no_write_two_seconds_after_a_pause`).

**Cost.** While the syncs of a majority take over 1.75 s, new writes fail instead of waiting for them. A node that shares no group with a paused one may wait only 0.5 s for it.

**Limits.** The new refusal needs cluster version 5, so until then a leader's refusals are still repeated.

**Links that lose large packets.** A voter also counts as lost if the backlog of its replication lane has not moved for 1 s, unless the other voters are a majority by themselves
(`only_a_backlog_that_does_not_move_makes_a_lane_stalled`). On real TCP the gain is small, because such a lane is closed after 2.5 s: `test_majority_behind_a_link_that_drops_large_packets_holds_no_write` passed before too.
`majority_behind_a_stalled_link_refuses_writes_before_it_is_disconnected` fails without it: the refusal took 190 ms longer. That test's links lose every frame behind a large one, as TCP does.
The simulator's other links deliver those, so no lane stalls there, and a write is held until its deadline.

**What its tester found.** A model that wrote none of the fix found [a regression beside slow disks](slow-election-gets-no-quorum.md), which is fixed. That added the flag for a hung log after all.

**A gap that it left.** [A write that is forwarded over a stalled link](forwarded-write-waits-for-deadline.md) was still held.
