# Failed requests in a drain, and others without a known cause (partly open)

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
