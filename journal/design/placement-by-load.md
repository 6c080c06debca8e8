# Placement by load

**Problem.** Under tenant routing, a shard inside the largest tenant gets a tenth of all searches, and a shard of small tenants almost none. A cost model put the busiest node at
1.89 times the mean with equal replica counts, which cancels the gain of the ranges.

## Measuring

A reading of the thread's CPU clock takes 317 to 335 ns. Wall time is cheaper, but counts preemption. So searches, builds and large entries are timed, and one in seven small entries.
A call searches its shards together, so they take turns to be charged for it. The meter's own functions were 0.26% of a profile of 10 nodes, without the system calls.
The 60 µs for a call's messages is an estimate that was not calibrated. Votes, fetches, probes, exports and node-level indexes are not timed.

| How loads reach the planner | Verdict |
|---|---|
| Metadata entries | Every node would apply every other node's reports |
| In heartbeats | Idle groups would cost again |
| **The leader asks, 32 nodes a second** | A node answers once in 10 s. A new leader needs three surveys |

A shard's load is the sum over its replicas, which a move does not change. The sum is skipped while a replica is new: it would be too low, and attract further replicas to the same node.

## Planning

Each step, a move or an exchange, lowers the sum of the nodes' squared CPU times and bytes. Exchanges are needed because one hot shard is often larger than the gap between two nodes.
Hashed shards keep the rule of equal counts, and enter the sums with their collection's mean. So two busy hashed collections of one shard each are not separated.

**A wrong guess.** The first version averaged the surveys and required three unbalanced ones in a row. A test with a burst moved 16 replicas, because an average prolongs a burst.
A median of five surveys moves none. Each node's own average still prolongs a very large burst.

In the tests' model of 300 nodes and 4,096 shards with 10% noise, 237 of 12,288 replicas move. The busiest node falls from 1.88 to 1.09 times the mean, and the fullest has 1.10 times the bytes.
A plan took 42 ms in the median and at most 61 ms, in a test build on a busy machine. An optimized build was not timed.

## Real processes

`benchmarks/placement.py` ran `helpdesk` at 1,000 searches/s on 30 processes that shared four cores, and compared the processes' whole CPU time. No run had a wrong answer.

| Collection | Placement | Busiest/mean in each 20 s | Moves | CPU µs per search |
|---|---|---|--:|--:|
| 500k documents, 170 × 3 | By load, with the average | 1.15, 1.11, 1.13, 1.14, 1.17, 1.16 | 6 | 2,748 |
| 300k, 128 × 1 | The same | 1.31, 1.38, 1.30, 1.31 | 43 | 2,190 |
| 300k, 256 × 1 | By count | 1.28, 1.26 | 0 | 2,661 |
| | | 1.33, 1.34 | 0 | 2,703 |
| | By load | 1.33, 1.26, 1.27, 1.20, 1.23 | 42 | 2,658 |
| | | 1.30, 1.26, 1.26, 1.28, 1.31 | 57 | 2,831 |
| | By load, starting from runs of two | 1.23, 1.26, 1.30, 1.30, 1.30 | 85 | 2,683 |
| | | 1.27, 1.37, 1.35, 1.35, 1.29 | 85 | 2,724 |

**The target of 1.25 was met with three replicas, in one run without a baseline, and missed with one replica.** These runs show no clear gain over equal counts.
The machine's load average was about 100 in the last six, their third repetition did not run, and the four with moves failed 2 to 481 requests, against none without moves. The first run refused 4.

Likely reasons, none of them verified: at this size most CPU time is per process and per message, which no move changes; the metadata leader has work of its own; and with 128 shards, one hot shard exceeds a node's share.
The runs with one replica were also still moving a few replicas at their end. The next step is a longer run with millions of documents on idle cores, which compares each node's metered load with its process's CPU time.

Runs of two saved no CPU time here, and needed more moves, since the planner separates hot pairs. The model had promised 4%. They are in `experiments/runs-of-adjacent-shards`.

## Unequal calls

These changes have unit tests, and their gains were not measured separately.

| Input | Before | Now, under tenant routing |
|---|---|---|
| When a call is late, and its node silent or slow | By the mean of all calls | Later by twice the excess of the tenant's usual latency over that mean |
| When a step has stragglers | Half of the calls have answered | Half of the tenant's range has answered |
| Which calls show a node's slowness | All of a wide search | Those with a similar part of the range. Observations expire, since narrow searches add none |
| Which searches go to a slot's owner | All | Those that ask at least three nodes |

A node could report each call's CPU time instead, but the coordinator needs the expectation before the reply.
