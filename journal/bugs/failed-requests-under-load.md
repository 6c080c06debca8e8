# Failed requests in a drain, after the loss of a zone, and without a known cause (partly open)

**Found by** the model that ran the [scenarios](../../docs/performance-failures.md).

## A drain from six nodes to five

**Cause.** [Searches asked a third node](../design/moves-under-load.md#a-drain-from-six-nodes-to-five) as soon as one placement group had a single member. The two other groups still held full
copies, but searches ignored them, and balancing moves then broke those copies. A change of the routing alone therefore failed the new test.

**Fix.** Moves keep a replica of each shard in both groups, and searches stay within them. Through four of the five nodes, a search then asks two.
A ring would serve all five, but would move replicas in every existing cluster of five.

**Tests.** `drain_from_six_nodes_adds_no_calls_to_searches_in_the_other_placement_groups` and `two_placement_groups_keep_full_copies_on_five_even_nodes`.

The scenario ran at four rates at once on an idle machine of 32 cores, with the two builds in turn. Its usual rate is 70%. Every failure was a 429.

| % of the capacity of 6,417 searches/s | Refused searches before | After | Second at which the drain ended, before | After |
|---:|---|---|---|---|
| 70 | 0, 0, 0 | 0, 0, 0 | 31, 25, 20 | 24, 20, 16 |
| 80 | 0, 0, 0 | 0, 0, 0 | 44, 43, 38 | 33, 36, 21 |
| 90 | 0, 0, 0 | 0, 124, 77 | 46, 46, 46 | 44, 45, 42 |
| 100 | 8,426, 7,426, 3,120 | 2,501, 4,634, 363 | 47, 47, 46 | 46, 47, 45 |

Three more runs at 70%, on another machine, failed no request with either build. The nodes used 3.7 to 3.8 cores instead of 3.8 to 4.2, but the worst one-second
p99 was 170 to 252 ms instead of 16 to 90. **So the gain is modest, and the original failures at 70% did not reproduce.**

**Cost.** The groups probably share the lone node's searches unevenly, which would explain the row of 90%. On five nodes, replica counts can differ by two instead of one:
the planner makes only single moves that improve the balance, and a direct move between the groups may now be forbidden. A collection that is created on five nodes has no such copies.

## The loss and the return of a zone (open)

**Found by** the model that ran [90 machines](../measurements/both-routings-at-full-scale.md), where one slow node made 38% of the refusals. Another model reproduced that pattern with `b514f24d`.

**Set-up.** Six nodes in three zones had one core each, so that a kill removes capacity, and the driver had four more. They held 2M `helpdesk` documents in 36 shards on a disk, and got 6 writes per 25 searches.
In each cycle, one zone was killed and started again 20 s later. The four survivors' *capacity* is what they served under overload. Other work kept the rest of the machine busy and changed the cores' speed,
so it was measured again in most runs. No run had a wrong answer.

### Equal nodes fail requests only near saturation

| Searches/s | Capacity | Survivors busy | Failed requests while the zone is lost | In its return | Worst one-second p99, ms |
|---:|---:|---|---|---|---:|
| 1,600 | 2,940 | About 70% | 0, 0, 0, 0 | 0, 0, 0, and 0 with empty disks | 90 |
| 2,300 | 2,680 | About 85% | 0, 0, 0 | 0, 0, 0 | 137 |
| 2,000, on slower cores | 2,140 to 2,430, in the first of three runs | 89 to 94% | 0, 0, 0, 2, 95 | 0, 331, 1,063, 0, 0 | 676 |

In the last row, the zone's nodes started one after the other, and the first outage lasted 57 s and included the overload, whose refusals are left out.

**Wrong guess: that a restarted node is ready before it can carry its share.** In both returns with failures, a survivor began to refuse before the first restarted node was ready. Survivors counted 1,621 of the 1,895 refusals.
A profile of one of them showed a merge, and no visible cost of the catch-up. A ready node stayed cold for up to about 9 s, and left the searches to the others, as designed.

**A sudden start did not fail requests.** Three times, 20 s or more of idleness were followed by 12 s at 3,500 searches/s, or 84% of the six nodes' capacity. Nothing failed in the first 10 s. In one start, 404 requests failed in the last 2 s, at two nodes without idle time.

### One slow survivor fails requests while the others have room

A real-time process took 2 ms of every 4 on one node's core, as steal time does. The rate was 1,700 searches/s, which is 64% of 3.5 cores' share of the measured 3,040.

| State | Seconds | Failed requests | CPU % of the slow node; of the others |
|---|---:|---:|---|
| Node 2 is slow, all zones run | 20 | 0 | 44; 53 to 57 |
| A zone is lost, no node is slow | 14 | 0 | 69 to 70 on all |
| Both | 20 | **2,157** | 49; 69 to 81 |
| Both, again | 20 | **830** | 49; 60 to 72 |
| The zone returns | 25 | **965** | 48; 69 to 71 on the other survivors |
| Both, with node 6 as the slow one | 20 | **1,382** | 49; 67 to 83 |

In that run, 13 failures were `shards_unreachable` and the others 429. In the rows above, the slow node counted all but 3 of the refusals.

**Cause.** The slow node keeps most of its work. It got a quarter of the clients' requests, no request was diverted from it, and it led 13 of the 37 groups, or 8 in the last row. The code explains that:

- A coordinator searches its own replicas first, never hedges that call, and leaves itself out of the latencies that it compares (`record_latencies`). So it never learns that it is the slow one.
- [Sharing by speed](../design/load-balancing.md) compares at least 6 calls of one step, so it is off in small zones. On 90 machines it was on, and did not suffice.
- A refused call goes to another replica only within a budget of one in eight searches. Beyond it, the search fails, and the coordinator lowers its limit of admission.

**No fix was tried.** A node would have to pass whole searches on to zones with room, and must not when all are busy. Two earlier designs that divert more [gained nothing or fed themselves](../design/load-balancing.md), so this is no small change.
It was not shown that a perfect balance would have served these runs, since the slow node must still answer its clients and apply its writes.

**Test.** `slow_survivor_of_a_zone_loss_leaves_searches_to_the_other_zone` was an expected failure in the simulator, until slow nodes [passed their searches on](../design/node-delays.md). It delays one survivor's tasks, which limits the searches that its slots complete.
The same load fails through that node, and is not refused through the other survivor. It covers the first cause only.

## The other failures

These runs recorded each failure's code. None had a wrong answer.

| Run | Count | Failures |
|---|---:|---|
| A start from 20 s of idleness at 80% of the capacity, on 12 nodes of one core in three zones | 6 | None, and no election. The worst one-second p99 was 228 ms |
| `snapshot` | 1 | None |
| `partition`, `pause` and `zone` | 2 each | None |
| `overload` and `write-burst` | 2 each | Only 429 |

So there was nothing to trace. The stall on 90 machines came with 50 times the usual TCP retransmissions, which loopback does not have. The hour without faults was not repeated.
**Those two, and the 46 failed searches of `snapshot`, stay unexplained.**

**Independent test.** A model that did not write the fix drained clusters of six, seven and ten idle nodes, one with a node down. Every drain ended evenly, but [growth with zones did not](full-copies-block-rebalancing.md). It did not measure searches under load.
