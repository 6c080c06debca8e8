# Placement

**Problem.** A search needs one replica of every shard, so its cost is the number of nodes that it must ask. Placement
also decides what a second failure costs, and where a dead node's load goes.

## A full copy per zone

With one copy of a collection in each of three zones, a search asks the 30 nodes of its coordinator's zone and no
others. Nodes without a zone are put into three placement groups that act as zones.

The groups count only when each has two nodes or more. With four nodes they would be {1, 4}, {2} and {3}: two nodes
would hold every shard and two would hold half, where an even spread gives each three quarters. A soft preference for
the groups, with a quota per node, was worked through on paper and dropped: the quota fills the lone nodes first, and the
last quarter of the shards then has only two nodes left for three replicas.

## How many peers a node shares shards with

Computed from the planner's output for 90 nodes, 3 zones and 512 shards. "Pairs" is the share of all pairs of nodes
whose simultaneous failure costs some shard its majority. "Largest overlap" is the most shards that two nodes share, of
17 or 18 per node, so it is the extra search load on the worst survivor.

| Peers in each other zone | Peers per node | Pairs | Largest overlap |
|---|---|---|---|
| 1 | 2 | 2.2% | 18 |
| 2 | 4 | 4.5% | 9 |
| **4** | **8** | **9.0%** | **5** |
| 8 | 16 | 18.0% | 3 |
| unlimited | 32.8 | 36.8% | 2 |

Four keeps the worst survivor's extra load at 29%, which a cluster that runs at 70% absorbs, and a search that avoids
the dead node makes at most 7 more requests. Those are counts.

The same widths ran once each as 90 processes on an idle machine of 32 cores (commit b251983, 50,000 documents, 500
searches/s and 500 writes/s), with a kill and later a pause. No request failed.

| Peers in each other zone | Frames/s per node | Most leaders on a node, before and after the kill | Longest write after the kill, and the pause | Worst search p99 after the kill |
|---|---:|---|---|---:|
| 1 | 583 | 7, 9 | 5, 426 ms | 5 ms |
| 2 | 620 | 8, 10 | 7, 406 ms | 6 ms |
| **4** | 684 | 7, 9 | 8, 428 ms | 8 ms |
| 8 | 808 | 7, 9 | 8, 446 ms | 7 ms |
| unlimited | 953 | 7, 7 | 25, 131 ms | 7 ms |

Fewer peers mean fewer heartbeats and fuller frames, and failover is as fast at every width. I cannot explain the 131 ms; few
writes reach the six shards of one node, so the first may have come late in the pause. Shards this small cannot show the extra
search load on a survivor, so that side of the trade-off remains a count.

**Wrong guess.** The first tie-break was a hash of the node id and the round. Random permutations collide: with four
of them two nodes shared 13 shards, although the mean was 4.5. Rotating each zone by its own number gives exactly 5.

## Who plans

The first version placed a new collection inside the state machine. Two releases with different planners would then
have diverged on the same entry. The proposer now plans, and the entry carries the result. Moves were always entries.

## Rebalancing

A replica moves if that evens out its collection, or evens out the totals and leaves the collection as even. The pair of
sums of squares falls with each move, so plans converge. Growing from 3 to 9 nodes with 510 shards moves 1,020 replicas,
which is the minimum. Preferred leaders follow the same rule by single swaps, which can stall at a spread of 2 (of 5.7
per node at 90 nodes). Augmenting paths would reach 1, but one leadership costs too little to justify the code.
