# Overload, floods and bulk loads

## Problem

At three times its capacity, a 3-node cluster returned 234 refusals while 372,000 searches timed out in the client, and p99 was still 1.5 s after the overload had ended. An import at 70% load raised the search p99 228 times. The only queue that could refuse anything was the one before the index, but a search also waits to be parsed, to be validated and to be encoded, and writes were not limited until 16,384 were in progress.

Part of this was the driver: it cancelled requests just after they had got a connection. That was fixed first, and the "before" figures below include the fix.

## Options

| Option | Outcome |
|---|---|
| A small, fixed number of searches in progress, with a fair queue before it | Not built. Searches that wait for a lost shard or a token would hold the places of all others |
| Refuse by the executor's measured delay | Not built. It sees only one of the queues, and would refuse a client that saturates the node on 500 connections and waits for its responses |
| **Limit the requests in progress at the coordinator** | Holds wherever they wait. At least 640, more on a fast node, and only after 0.5 s of excess. A tenant's own requests count 1.25 times, which keeps a fifth of the limit for the others |
| Bulk entries: 256 operations in flight per coordinator while it serves searches | Helps, but the load still takes every spare core |
| **The same, and each entry rests for three times its latency** | The load slows down when the cores are busy |

The node's search queue also changed. It refuses only tenants with at least an average share of the waiting searches, it gives up before the deadline so that the error is `overloaded`, and it tolerates a backlog for 0.5 s instead of 0.2 s. These changes were not timed alone.

## Measurements

3 nodes and 12 shards on 4 cores of an idle machine, 300,000 documents, capacity 10,885 searches/s, base load 70% of that. The first two columns are three alternating runs; the third is one later run, which also has other changes of the same half hour.

| | Before | Limit and 256 operations | With rests |
|---|---|---|---|
| Overload: goodput, % of capacity | 27, 38, 52 | 87, 76, 69 | 82 |
| Overload: search errors other than 429 | 7,117, 6,330, 5,900 | 0, 0, 1 | 1 |
| Overload: write p99, ms | 1,278, 1,040, 518 | 208, 291, 216 | 215 |
| Import: failed searches | 43,609, 39,619, 34,712 | 15,052, 13,462, 26,018 | 2,166 |
| Import: search p99, times the usual | 94, 102, 73 | 57, 58, 34 | 10 |
| Import: seconds for 300,000 documents | 6.5, 7.4, 5.7 | 13, 13, 15 | 19 |
| Flood: other tenants' failed searches | 21,115, 8,942, 15,053 | 10,853, 10,418, 13,910 | 17,751 |
| Flood: other tenants' failed writes | 0, 0, 0 | 1,991, 1,282, 1,862 | 3,153 |
| Flood: other tenants' p99, times the usual | 39, 17, 31 | 28, 44, 36 | 29 |

Under overload the limit also refuses a third of the writes, which were all served before; that is where much of the search goodput comes from.

## What failed

**The flood is not solved, and other tenants' writes got worse.** I expected the reserved fifth of the limit to protect them. But the flooding tenant keeps up to 512 searches in progress and the cores stay saturated, so the other tenants' requests take long enough to fill the rest. The likely fix is a much smaller allowance for one tenant whenever other tenants are active, applied before its body is parsed.

Refusing is not free: each refusal is read and parsed first, and a search that one replica refuses is offered to a second one.
