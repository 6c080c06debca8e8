# Fair queuing against request counts and budgets

One tenant's flood had raised the others' p99 2.9 to 3.5 times, against a target of 2 ([admission.md](admission.md)). The
alternative is to queue searches fairly by their tenants' CPU time, and to shed by queue delay. It would need no flood
classification and no latency budget, and so about 20 fewer constants.

## Designs

| Name | Design |
|---|---|
| `counts` | Request counts classify a flood, and a budget that follows the others' latency throttles it |
| `fair` | Start-time fair queuing before the index, charged with the time for which each step occupies its worker. A tenant whose queue has lasted 100 ms and delays by over 5 ms is shed, and then refused unparsed for 5 ms. No budget |
| `both` | That queue behind the budget |

The code is in `experiments/fair-queuing`. Its constants were not tuned.

## Measurements

Four idle virtual machines, each running the designs in turn three times (one run of `both` had not finished). Three nodes
share 4 cores, with 150,000 documents and 4,200 searches/s with their writes. The largest tenant offers 12,000 searches/s for
10 s. The machines' capacities differ and were not measured. The build had no link-time optimization. Cells are the minimum,
median and maximum.

| Design | Others' p99, times the usual | Their worst second, ms | Their failed searches | The flood's served searches/s |
|---|---|---|---|---|
| `counts` | 1.1, **1.5**, 1.9 | 28, 90, 159 | 0 | 830, 1,020, 1,380 |
| `fair` | 8.1, **14.0**, 22.9 | 75, 160, 510 | 0, 0, 246 | 5,050, 8,820, 11,960 |
| `both` | 1.0, **1.3**, 2.0 | 33, 96, 190 | 0 | 880, 1,060, 1,250 |

## Decision

`counts` stays. `both` ties with it and is more code.

Fair queuing conserves work, so the flood gets nine times the throughput and the cores stay saturated. The likely reason
that this hurts the others is that the queue orders only the index step. Parsing, the confirming round, Raft and the kernel's
choice among three processes all wait in other queues. I had expected it to come within a factor of two.

The ratio of `counts` is better than the earlier 2.9 to 3.5. The batching executor and the other machines and rates could
each explain that; they were not separated. The target's ratio uses the median second, and the worst second is still poor.
