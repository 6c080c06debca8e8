# Sharing searches by the speed of the nodes

**Not in the product.** The design is in `experiments/search-diversion`.

## Problem

Every node gets an equal share of the searches, and is avoided only when it is silent or three times slower than the mean. Machines
differ by 2×, so 9 full-size nodes saturated at 18,000 searches/s with about 4.8 of 8 cores busy.

## Options

| Option | Assessment |
|---|---|
| Weights from the latency that a coordinator sees | It mixes queueing with distance and query cost, and a cover of one node has nothing to compare with. Not built |
| Move some of a slow node's shards in every search | The node still pays the fixed cost of each request, and every search has a higher fan-out. Not built |
| Send whole searches to another zone | Keeps the fan-out, but each zone remains limited by its slowest node. Not built |
| **Skip a congested node in a fraction of the searches** | Below |

A reply says whether the node's search queue has been non-empty for 2 ms. Each coordinator keeps a level from 0 to 14 per node,
which rises by one per congested 100 ms and falls four times slower. A node at level n is skipped in n of 16 searches, unless
the other replicas are skipped too. So an idle cluster and one that is overloaded throughout keep their fan-out.

## Measurements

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

## Open questions

- A skipped node's request becomes three, which cost 1.6 times as much in B and C. That uses up much of the spare capacity.
- A queue of 2 ms also occurs on a node that keeps up. A threshold relative to the service time may divert less below saturation.
- A and B were within about 15% of the machine's own limit. Separate full-size machines, with 40% of their cores idle, may differ.
