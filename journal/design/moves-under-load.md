# Moves under load

## Problem

Growing from 3 to 9 nodes with 512 shards refused 16,412 searches, and the replacement of a dead node up to 170.
The nodes start at 70% of their capacity, and 1,024 moves cost more than the rest.

## Causes and changes

| Cause | Change |
|---|---|
| The combined index kept its files in a replica's directory, and was rebuilt when that replica left, or half of its shards had. Searches cost three times as much meanwhile | It has its own directory, named like a group that does not exist, so version 1 removes it too. The rows of a departed shard are deleted |
| Moves started at 20 per second whatever the load | The rate rises by 2.5 per second in each round of 100 ms, up to 60, and falls by a quarter after a [search backlog](write-bursts.md) on any node, down to 2.5 |
| A hedge for a busy node repeats all of that node's shards on nodes that are as busy | Such hedges repeat at most 2% of the searched shards. Hedges for a silent node are not affected |
| Hedges used up the budget for retrying a refusal | Retries have their own budget |
| Builds never paused on a node of one core. The threshold was 12 waiting searches, and such a node runs at most 8 | The threshold depends on the cores |
| An old node masks more and more shards of its combined index, and prepared votes for every remote shard | A faster mask, and votes only for shards with candidates. The worker's extra samples after a join fell from 2,476 to 1,654 of 15,000 |

## A join

Nine nodes of one core do not fit a virtual machine of 8. So the six new nodes ran on a second one, behind a tunnel that stalls now and then. 5,300 searches/s,
no link-time optimization, and every run is listed.

| Version | Refused searches |
|---|---|
| Before | 4,201 |
| Own directory, and deletion of departed shards | 3,941 |
| Also the adaptive rate with a factor of 0.7, and the budget for repeated work | 0, 0; only half of the moves had ended after 90 s |
| Also short penalties | 140 or more, 246 |
| A factor of 0.85 | 121, 0 |
| Later builds | 0, 618, 180 |

Hedges fell from 141,000–159,000 to 70,000–120,000 per run. **Wrong guess: that the combined index was the main cause.** The second row shows that it was not.
The scenario itself then ran once on a busy machine with enough cores, and [failed no request](../../docs/performance-failures.md#faults-and-membership-changes).

## A dead node

Six nodes, one run per cell: refused searches / worst one-second p99 in ms / the second at which the moves end.

| Version | Slow machine | Second machine | Third machine |
|---|---|---|---|
| Before | 22 / 227 / 35 | | |
| Adaptive rate | 0 / 206 / 45, with 12,863 hedges | | |
| Also the budget for repeated work | 0 / 174 / 42, with 7,690 hedges | | |
| Also paused builds and the retry budget; factor 0.7 | 0 / 154 / 47 | 0 / 111 / 28 | 0 / 26 / 21 |
| The same with 0.85 | 159 / 270 / 46 | 0 / 82 / 25 | 0 / 25 / 21 |

The product has 0.75. It trades the time of a recovery for requests, and misses the limit on that time on slow machines.

## What gained nothing

- **[Short penalties](../../experiments/short-penalties).** A late node is avoided for 200 ms, which moves its whole load to its peers. Avoiding it for a few hedge delays
  instead refused more searches in the join, and raised a dead node's worst second from 98 to 342 ms.
- **Postponing the hedges of a coordinator that had stalled itself.** Only 9% of the hedges followed such a stall.
- **New nodes that share cores**, to fit a join on one machine. They refused 36,147 searches, which measures the setup.

## A drain from six nodes to five

This was [fixed later](../bugs/failed-requests-under-load.md).

At 6,738 searches/s, three of four drains refused searches. The code before these changes failed 10,797 and 25,170 requests there. Six nodes without zones form three placement groups, and a search asks the two nodes of one. With five, each node is its
own failure domain, and a search asks itself, the next node and one more: the calls per search rise from 2.0 to 2.8 in the drain's first second. The nodes then use 90% of their cores
at the slowest rate of moves. The scenario's rate comes from six nodes of which one is dead, where the groups persist. A fix needs a placement in which
any node and one other hold a full copy, such as three neighbours on a ring.

[Preferring a node that holds all missing shards](../../experiments/complementary-domain) showed no clear gain, and was not kept. The variants ran one after the other, not alternately.

| Searches/s | Failed requests without it | With it | Worst one-second p99 without it, ms | With it |
|---:|---|---|---|---|
| 6,738 | 5,169, 0, 447 | 286, 0, 74 | 463, 101, 149 | 160, 84, 191 |
| 2,951, on a slower machine | 0, 0, 0 | 0, 775, 0 | 145, 68, 51 | 301, 324, 141 |
