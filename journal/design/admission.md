# Overload, floods and bulk loads

## First design: a limit on requests in progress

At three times its capacity, a 3-node cluster returned 234 refusals while 372,000 searches timed out in the client, and p99 was still 1.5 s after the overload had ended. An import at 70% load raised the search p99 228 times. The only queue that could refuse anything was the one before the index, but a search also waits to be parsed, to be validated and to be encoded, and writes were not limited until 16,384 were in progress.

Part of this was the driver: it cancelled requests just after they had got a connection. That was fixed first, and the "before" figures below include the fix.

### Options

| Option | Outcome |
|---|---|
| A small, fixed number of searches in progress, with a fair queue before it | Not built. Searches that wait for a lost shard or a token would hold the places of all others |
| Refuse by the executor's measured delay | Not built. It sees only one of the queues, and would refuse a client that saturates the node on 500 connections and waits for its responses |
| **Limit the requests in progress at the coordinator** | Holds wherever they wait. At least 640, more on a fast node, and only after 0.5 s of excess. A tenant's own requests count 1.25 times, which keeps a fifth of the limit for the others |
| Bulk entries: 256 operations in flight per coordinator while it serves searches | Helps, but the load still takes every spare core |
| **The same, and each entry rests for three times its latency** | The load slows down when the cores are busy |

The node's search queue also changed. It refuses only tenants with at least an average share of the waiting searches, it gives up before the deadline so that the error is `overloaded`, and it tolerates a backlog for 0.5 s instead of 0.2 s. These changes were not timed alone.

### Measurements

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

### What failed

**The flood is not solved, and other tenants' writes got worse.** I expected the reserved fifth of the limit to protect them. But the flooding tenant keeps up to 512 searches in progress and the cores stay saturated, so the other tenants' requests take long enough to fill the rest. The likely fix is a much smaller allowance for one tenant whenever other tenants are active, applied before its body is parsed.

Refusing is not free: each refusal is read and parsed first, and a search that one replica refuses is offered to a second one.

## Second design: budgets that follow the other searches' latency

Any limit that keeps the cores saturated leaves every tenant in the run queues. To stay near the usual p99, a flood or an
import has to leave cores idle.

**Roofline.** A refusal took 26 µs on a busy machine: 10 in the kernel, 9 in HTTP and routing, 5 in JSON and 2 in the
allocator. A search with its writes took 320 to 430. At three times the capacity, goodput is (1 − 3.72 r) / (1 − 1.24 r)
of it, where r is the ratio of the two: 78% for r = 0.08, and 90% needs r = 0.036. The measured 89.5–97% of the peak is
at 2.1 times the peak, with larger batches and with the costliest tenants refused first. A flood of twice the capacity
takes about an eighth of the cores in refusals alone, whatever its budget.

| Option | Outcome |
|---|---|
| A small concurrency limit for the flooding tenant | Not built. One request per coordinator is 9,000 searches/s on 90 nodes, so the budget has to be able to fall below one |
| The executor's delay as the signal | Not built. It misses peers, disks, waits for tokens, and other processes on the same cores |
| Delaying the 429 | Not built. It would hold the connections of a pool that other tenants share |
| **A fractional concurrency, steered by the p95 of the other searches** | Chosen. The flood's p99 ratio fell from 29 to about 3, and no other tenant is refused |
| Applying bulk entries at nice 10 | Rejected. On saturated cores the write p99 was 1.5–2 s against 70–90 ms, because writes wait behind the entry. Only parsing has the low priority |
| `SCHED_IDLE` for builds and parsing | No gain in one noisy simultaneous run: median p99 about 19 ms against 12 |
| A target of 1.0 instead of 1.25 times the usual latency | No difference beyond the noise in three runs; the budget was at its minimum either way |
| **Bulk entries in parts of 32 lines** | Chosen. In one simultaneous run, entries of 333 lines gave 6.4 ms against a usual 1.6, and entries of 32 lines 3 ms against 2.4, at a similar import rate |
| **A queue of 8 once a flood is being refused** | The flooding tenant's own p99 fell from 750 to 90 ms, and the p99 of the second after a flood from 600 to about 18 |
| **Refusing before the JSON is parsed** | Not timed alone |
| **Max-min fair shares of the limit** | Added after nine machines refused 27% of all searches although only three tenants were slow. Not timed alone |
| **A lower limit after a replica's refusal** | Median latency under overload 45 ms against 230. Its effect on goodput was not separated from the noise |

Splitting needs care with `Idempotency-Key`, because one attempt may be split and its retry not. The first part carries
the key and the fingerprint of all lines, so either attempt gets the output of whichever came first, and the length of
that output says where to continue. Later parts have fixed offsets. The history checker still expects one entry per shard
and request, and its workloads never send enough lines to be split; two simulator scenarios cover the parts.

### Wrong guesses

- I counted a bulk entry like one search. Its minimum share then took three cores, so the budget now counts lines.
- The usual latency was a moving average. Six seconds of overload taught it a value at which nothing was throttled. It now
  rises by 1% per window and falls quickly.
- I expected a low import rate to be enough. A single entry of 333 lines takes a core of each replica for about 10 ms,
  which shows in the p99 however rarely it happens.
- Part of an import's effect was the driver, which generated batches on the threads that sent the searches.

### What still misses

- **Flood, 2.9–3.5 times.** The refusals alone make searches late while the budget is at its minimum, which the controller
  takes for another cause, so its target drifts upward. The first second, in which clients open over a thousand
  connections, has a p99 of 50–70 ms.
- **Import, 1.8–2.9 times.** Most seconds are within the target, and those with more CPU time are not. The likely cause is
  that all replicas seal their memtables at about the same moment; this was not profiled.

### After the published runs

Tried and left out: a flood's refusals do not raise the usual latency, and lower its minimum share to 3%. In one noisy run the
other tenants' p99 settled at 5–10 ms against 8–11, with a usual 6, but its first three seconds were worse, at 150–250 ms.

A closed-loop tenant arrives less once it is throttled, so it left the throttle and the search queue refused it: 3,944
times in 5 s, with 256 connections beside 100 of other tenants. It now stays throttled while it has 128 requests in
progress, and got no 429 in one run. A flood needs three fifths of the arrivals instead of a third, which had cost a
client with one tenant in half of its searches 20–40% of its rate.
