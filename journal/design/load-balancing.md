# Sharing searches by the speed of the nodes

[Node delays](node-delays.md) have replaced both designs, which are in `experiments/search-diversion` and `experiments/slowness-ramps`.

## Problem

Every node gets an equal share of the searches, and is avoided only when it is silent or three times slower than the mean. Machines
differ by 2×, so 9 full-size nodes saturated at 18,000 searches/s with about 4.8 of 8 cores busy.

## The first design

| Option | Assessment |
|---|---|
| Weights from the latency that a coordinator sees | It mixes queueing with distance and query cost, and a cover of one node has nothing to compare with. Not built |
| Move some of a slow node's shards in every search | The node still pays the fixed cost of each request, and every search has a higher fan-out. Not built |
| Send whole searches to another zone | Keeps the fan-out, but each zone remains limited by its slowest node. Not built |
| **Skip a congested node in a fraction of the searches** | Below |

A reply says whether the node's search queue has been non-empty for 2 ms. Each coordinator keeps a level from 0 to 14 per node,
which rises by one per congested 100 ms and falls four times slower. A node at level n is skipped in n of 16 searches, unless
the other replicas are skipped too. So an idle cluster and one that is overloaded throughout keep their fan-out.

### Measurements

In the patch's test, a queue model without a fixed cost per request, two of nine nodes cannot serve an equal share. Their delay stays
below 100 ms at a fan-out below 4.

Real processes did not confirm a gain. All runs had 9 nodes in 3 zones, 51 shards, 8 cores of a loaded machine and phases of 3 or
4 s, alternating in one binary. In B and C, a node request slept for a time proportional to 8 + its shard count, on one of 4 workers.

| Setup | Measure | Without | With diversion |
|---|---|---|---|
| A: one core per node, but two nodes share one | Served of 6,000/s | 5,860, 4,470, 5,606 | 5,046, 5,675, 5,394 |
| | Served of 9,000/s | 5,444, 6,097, 4,461, 4,542 | 6,889, 5,586, 6,688, 5,040 |
| B: requests of 2 to 4 ms, by node | p50 at 2,600/s, ms | 32, 32, 33 | 33, 38, 44 |
| | p50 at 3,100/s, ms | 172, 84, 133 | 111, 130, 97 |
| C: 10 ms on two nodes, 5 ms on the others | p50 at 1,000/s, ms | 39, 35, 35 | 37, 34, 34 |
| | p50 at 1,350/s, ms | 73, 88, 68 | 91, 88, 81 |
| | Served of 1,650/s | 1,639, 1,603, 1,551 | 1,554, 1,548, 1,616 |

Only A in deep overload suggests a gain, of 18% in the mean, and its runs overlap. Just below saturation the latency was worse.

A, and two earlier series like B that showed no gain either, ran before [batches had a time limit](executor.md#a-batch-needs-a-time-limit).
Their latency at low load revealed that fault.

**Wrong guess:** that the slow nodes would limit C to 1,200 searches/s without diversion. It served about 1,600, probably because
hedges and penalties already move work once calls take over 40 ms.

## The second design: move the free work first

The first design had only one remedy, and that made more work: a skipped node's request becomes three or four. It also took any queue of
2 ms for congestion, which a node that keeps up has too. With [time slots](time-slots.md), two kinds of work can move at no cost: coordinating,
and returning votes and documents, for which each shard has two other replicas.

A node's *slowness* is its latency divided by the median of the same step, smoothed over about a second. Those calls have equal work and
distance, which answers the objection to latencies above, and an overload of all nodes moves nothing. No message changes.

| Slowness | The node loses |
|---|---|
| 1.15 to 1.5 | From none to 7 of 8 slots, and as many confirming calls |
| 1.8 to 3 | From none to 3 of 4 searches, by whole slots. If it refuses a search, the retry elsewhere needs no hedge budget |

A step needs 6 comparable calls, so **a cluster of 9 nodes is not balanced**.

### Measurements

90 machines of 4 cores with 80M documents, alternating as in [time-slots.md](time-slots.md#method). Periods in a network stall or at the start of a
run are left out: two without sharing and one with free work only at 16,000 searches/s, and one of diversion from 1.4.

| Sharing | 16,000/s: p50 / p99 ms | 19,000/s: p50 / p99 ms | Refused at 19,000/s |
|---|---|---|---|
| None | 53 / 93, 52 / 91 | 69 / 202, 81 / 261 | 536, 2,773 |
| Free work only | 50 / 83, 47 / 81 | 60 / 99, 90 / 236 | 0, 1,761 |
| **And diversion from 1.8** | 50 / 88, 51 / 93, 50 / 81, 49 / 79 | 60 / 99, 61 / 103 | 0, 0 |
| And diversion from 1.4 | | 71 / 164 | 4,309 |

- **The free work gives the gain:** about 3 ms at the median and 10 at p99, and fewer refusals near the limit. With 3M documents at 25,000 searches/s, far
  from the limit, moving slots alone changed nothing (62 / 107 and 64 / 101 against 61 / 103 and 62 / 117).
- **Diversion from 1.8 is rare,** 0.01 to 0.09 requests per search, and two periods do not prove its gain. It stays for a machine that is much slower than these.
- **Wrong guess: that even machines serve more.** Diversion from 1.3 or 1.4 did even them out: the busiest fell from 76% to 64–72% busy with 3M documents. But near the limit it
  fed itself, to 3.4 diverted requests per search, and the cluster served 18,600 of 26,000 searches/s after 19,900 of 22,000.
- **The target of a median machine 85% busy is missed.** The limit was about 19,000 searches/s, with the median at 65% and the busiest at 75 to 80%. Without slots and sharing it was
  about 14,500. Even in overload the median stayed below 80%.
