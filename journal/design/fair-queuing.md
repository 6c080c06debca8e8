# One fair queue

## Problem

Release 0.5.0 counted requests at the entry node, while the scarce resource is CPU time, mostly at the replicas. A model's stress test found two
consequences. Sixty-four scrolling clients of one tenant raised everyone's search p99 from under 10 ms to 250–490 ms, because 64 requests over six nodes are
no flood. And a tenant that did count as a flood got 27–36% of its earlier rate, because its budget followed the others' latency toward an idle value.
[Admission](admission.md) and [write bursts](write-bursts.md) describe those mechanisms, whose code is in `experiments/request-counts`.

## Design

| Question | Answer |
|---|---|
| What is charged? | Every poll and blocking job of a client's request, and each search and fetch step on a replica. A leader charges an estimate for a write, 64 µs per KiB, because applies are not timed by tenant |
| With which clock? | The thread's CPU clock, read at most once per millisecond and extrapolated in between. Wall time alone would charge a preemption of 50 ms to an innocent tenant |
| Who is over its share? | A tenant that is 20 ms of all cores ahead of a virtual time. That time follows the tenants that are over their share, and grows at a quarter of the cores while nothing waits. So the largest tenant of an ordinary load stays in the order of arrival, and does not decide the p99 |
| What protects the others? | They go first. A tenant over its share runs only while the process's measured CPU time, without builds, is under 85% of its capacity, and has at most 5 ms of expected work in progress |
| What is shed? | A queue that has been busy for 0.5 s and is long keeps only what it serves in 50 ms. Each tenant over its share has its own, and the others share one |
| What about overloads elsewhere? | A window on requests in progress, per tenant after a replica's refusal and per node after timeouts. This is what remains of the reduced limits: a node's own queue cannot see a congested network |

An account is removed when 16,384 exist and it is idle and within its share, so a million tenants take no more memory than that.

## Measurements

The machine was shared with compilers and other tests, and a tenth to a fifth of its time was stolen, so a p99 without any costly tenant varied from 2 to 50 ms.
Builds had no link-time optimization. Cells are single runs unless they list several.

Six nodes of one core are 40% busy, and 64 clients of one tenant wait for their responses. No request of a neighbor failed. Release 0.5.0's figures are those of the stress test, most of them on 12 nodes.

| The tenant's requests | Neighbors' search p99 with 0.5.0, ms | With the queue (target 50) | The tenant's rate |
|---|---:|---:|---:|
| Scrolls of 1,000 documents | 247–488 | 49, 45; **61** while another cluster shared three of the cores | 77, 84; 33/s |
| Exact vectors | 49 | 40 | 938/s |
| Facets | 84 | 26 | 1,230/s |
| Fuzzy with highlights | 282 | 31 | 817/s |
| `limit` 1,000 | 531 | 45 | 123/s, and most are refused |
| Imports, from 6 clients | 116, from 64 | 39 | 14,500 lines/s |
| Single writes, from 256 clients | | **55** | 8,554/s |

On 18 nodes of a third of a core, a hot tenant offered twice its earlier rate for 100 s. Its worst 10 s served 97% of that rate, and the last 146%, against a worst of 27–36% before. Its three nodes were full, so 29% of its searches were refused.

The next table has three nodes. In the first three rows both builds ran at once, on a third of a core each.

| Load | 0.5.0 | The queue |
|---|---|---|
| Ten times the capacity over 600 connections: served, % of the capacity | 79 | 90 |
| Three times | 71 | 85 |
| Ten times over 3,000 connections | 52, 47 | **41, 42** |
| One tenant floods with twice the capacity: its searches/s; the neighbors' p99, ms | 452; 26 | 2,256; **35** |
| One tenant alone, searches/s | 6,933 | 6,615 |
| One import alone, lines/s | 30,000 | 33,500 |

Over 600 connections no queue overflows, so nothing is refused, and a search takes 400 ms instead of 300. Over 3,000, about as many requests are refused in each second by either build, and
those that the queue serves have a p99 of 700–840 ms instead of 560. Why it serves fewer was not found.

**The capacity itself was 4 to 13% lower** than that of 0.5.0 in five simultaneous comparisons, at 24 waiting clients per node. The queue, its clock reads and the monitor's reads of
`/proc/stat` are 2 to 3% of those profiles. The rest is not explained: the builds also differed in other changes, and most of the queue's were compiled incrementally.

An idle machine then alternated 0.5.0 with `c9cf2b19`, which has the queue and also the other changes to the index and the search path, so it cannot isolate the queue. Three nodes shared 8 cores, with 1M tickets, 6 writes per 25 searches,
and 128 connections each. Phases lasted 8 s. At 40,000 searches/s the counts include the driver's backlog, which drains for 1.5 s or more, so both builds' rates are overstated.

| | 0.5.0 | `c9cf2b19` |
|---|---|---|
| CPU µs per search at 6,000/s | 513, 549, 510 | 493, 531, 535 |
| At 12,000/s | 362, 451, 409 | 364, 396, 407 |
| Search p99 at 12,000/s, ms | 32, 11, 11 | 39, 12, 12 |
| 40,000/s offered: searches/s | 28,134; 21,460; 25,820 | 25,499; 25,700; 25,202 |
| The same: refused writes | 2,798; 8,347; 3,678 | 0, 0, 0 |

The difference is within the noise of 10%.

The constants of these mechanisms fell from 61 to 32. Their lines stayed at about 1,670, and the runtime gained 150.

### Each change

Three nodes of one core, 200,000 documents, 40% busy. The neighbors' search p99 in ms beside 64 clients of one tenant, and that tenant's rate.

| Variant | Scrolls of 1,000 documents | Searches with `limit` 1,000 |
|---|---|---|
| Release 0.5.0 | 276 and **54% refused**; 98/s | 247; 148/s |
| Priority and 85%, each grant paying its mean cost in advance | 571 and **43% refused**; 70/s | 606; 109/s |
| The same at 70% | 328, 668; 36–41/s | 117, 712; 44–55/s |
| And encoding threads at nice 10 | 212; 37/s | 327; 57/s |
| **No advance payment, but at most 5 ms of expected work in progress; 85%** | **31**; 86/s | **35**; 134/s |
| The same at 70% | 57; 50/s | 36; 72/s |
| The same at 85%, with encoding threads at nice 5 | 19; 108/s | 39; 118/s |

The bound on work in progress is the whole gain. A lower utilization only costs the tenant throughput. A lower priority for encoding was within the noise, and was left out.

## Wrong guesses

- **That pacing the starts is enough.** A page's cost comes after its start, in fetching, decoding and encoding. All 64 requests were in progress, their cheap calls were released
  together whenever the budget allowed one, and hundreds of milliseconds of later steps followed. Each correction by the process's CPU clock also erased the advance payments.
- **That a limit of 85% for all tenants over their share would do.** In a general overload most work is theirs, so refusals would come out of those 85%. Each tenant therefore keeps an eighth of the cores.
- **That delayed refusals stay delayed.** The delays lowered the rate of refusals, which refilled their budget, and immediate refusals again took 2.5 per served request. A delayed refusal now costs eight, which was not timed alone.

## The earlier attempt

An earlier fair queue (`experiments/fair-queuing`) ordered only the index step, and kept the cores saturated. Three nodes shared 4 cores, at 4,200 searches/s, and the largest tenant offered 12,000.
Cells are the minimum, median and maximum of three runs on each of four idle machines.

| Design | Others' p99, times the usual | The flood's served searches/s |
|---|---|---|
| Request counts and a latency budget | 1.1, 1.5, 1.9 | 830, 1,020, 1,380 |
| That queue | 8.1, 14.0, 22.9 | 5,050, 8,820, 11,960 |
| Both | 1.0, 1.3, 2.0 | 880, 1,060, 1,250 |

It lost by the target of twice the usual p99. Today's queue trades some of that ratio for the tenant's throughput too.

## What is open

- A follower's applies, builds, exports and the encoding of a replica's large reply count toward the node's 85%, but toward no tenant.
- A tenant's first wave is not held back, because its cost is unknown. The neighbors' p99 in the first 2 s of the scrolls was 70–370 ms.
- A CPU quota below one core is invisible, so such a node keeps no headroom, and only the order protects the neighbors.
- Reads by id take no slot at the leader, so only their entry node holds them back.
- A slow node's requests wait for its own workers before they can be forwarded to a faster node. A search that will be forwarded should skip that wait.

**A victim's timeout lowered the node's window.** A small tenant's write waited behind another's flood and timed out, which lowered the window of all tenants, so its next write got a 429.
`test_write_flood_of_one_tenant_refuses_no_write_of_another` failed in 10 of 14 runs. A tenant with over half of the requests in progress now takes every reduction, and 12 of 12 runs passed.
