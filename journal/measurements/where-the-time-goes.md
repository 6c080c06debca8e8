# Where the time of the main job goes

**This is not the full size.** No cluster of machines was available, so `b514f24d` ran on 10 of the 32 cores of one virtual machine (AMD EPYC, Zen 5): six nodes of one core each in three zones, and four cores for the driver.
It held 2M `helpdesk` documents in 36 shards × 3 replicas. The reference deployment has 120 times the cores and 200 times the documents. With nine nodes, the driver's one core was saturated, and 3M documents exceeded the 15 GB of disk that the run could use.

```sh
taskset -c 28-31 python3 benchmarks/time_shares.py DIRECTORY --cpus 22-27 --nodes 6 -- --documents 2000000 --shards 36 --zones a,b,c \
    --samples 16 --settle-timeout 120 --rate 4000,4000,4000,4000,4000,6000,7500 --duration 60
```

The table is that one run. Searches come with 6 writes per 25. The checks found no wrong answer in 1.8M responses, 289,000 read-backs, 105 brute-force samples and 108 digests.
Shares are percent of the nodes' cores until 90% of the nodes, here five, had finished. `/proc/stat` gives the waits, and kernel stacks from `perf` divide the busy time. **Every limit is an estimate**; all else is measured.

| | Bulk load | Merges after the load | 4,000 searches/s for 5 minutes | Overload: 7,500 searches/s for 1 minute |
|---|---|---|---|---|
| Taken | 37.4 s: 53,500 documents/s | 19.7 s more | 1,190 to 1,320 µs of CPU time per search; 290 requests refused | 4,930 searches/s served, at 1,160 µs; 34% refused |
| Limit (estimate) | 11.5 s with the merges | In the load's | 180 µs | 33,000 searches/s |
| Taken ÷ limit | 5.0 with the merges | | 7.0 | 6.8 |
| Half / 90% / the last of the nodes had finished | All within the last sample, of 0.5 s | 16.6 / 18.2 / 19.7 s | The rate is fixed, so all end together | The same |
| Median / p99 of a request | 371 / 4,588 ms for 4,000 documents | | By minute, search: 3.5–7.5 / 40–168 ms; write: 5.2–7.8 / 22–36 ms | Search: 82 / 241 ms; write: 16 / 151 ms |
| Computing in the process | 53.8% | 63.5% | 58.4% | 70.9% |
| Computing in the kernel: fresh pages; the rest | 19.9%; 4.5% | 2.1%; 5.5% | 0.1%; 8.2% | 0.2%; 9.3% |
| Sending and receiving, as CPU time on loopback | 3.1% | 1.1% | 13.6% | 11.3% |
| Disk: CPU time of the file system; idle with I/O pending | 13.9%; 0.9% | 9.6%; 6.5% | 4.7%; 3.2% | 4.0%; 1.2% |
| Waiting otherwise | 3.9% | 11.7% | 11.7% | 2.9% |
| For what (inferred) | The next of the 12 requests in flight, each of which needs all shards | The last node | The next request or a peer's reply | The same |
| Why the last were last | No node was: all advance in step. The slowest requests began between seconds 6 and 33; their cause was not traced | More work. Nodes 1 and 4 had built only 1.0 and 1.2 GB during the load, against 1.7 to 1.9, and had 1.9 and 1.7 GB left, against 1.3 to 1.5 | Queues, not costly searches: the p99s of the smallest and the largest tenants are within 11%. In the seconds with refusals, nodes 2 and 4 had no idle time | Queues again: the cores are 96% busy |

## How the limits were counted

- **Load.** A document is decoded once, in [3 µs](../design/node-search-path.md#stages), and each of three replicas builds it into a segment once, in [10.5 µs](../design/seals-and-merges.md#build-speed). That is 11.5 s on six cores.
  The disk needs less: 5.2 GB of logs and about 7 GB of segments take 7 s at the 1.7 GB/s that `dd` wrote directly.
- **Search.** The [roofline outside the index](../design/node-search-path.md#stages) is 44 µs with the writes, and a call to the zone's second node adds two loopback messages, or 13 µs. At 1M documents, the keywords need
  [17 µs](index-measurements.md#distance-from-the-roofline) and the vectors 44, which is half of their measured time. Both are doubled for 2M.

These unit costs are earlier measurements and estimates for today's algorithms with warm caches. They are no bound on other algorithms.

## What stands in the way of twice the limit

The nodes are busy, and the tail between nodes is 1.5 s of 57. So each node needs less to do; spreading the work would gain little.

- **Load.** The nodes built 18.6 GB of segments for an estimated 7 GB that remain. Clearing fresh pages took 20% of the load's samples, and copying into the page cache 11%. The merges alone take longer than the limit.
- **Search.** Functions of the index have 29% of the samples, or 360 µs, which by itself is twice the limit. The rest of the process, with library code that the index calls, has 40%, and the kernel 31%.
  The largest function has 9%, so no single change suffices. Each node also syncs its log 300 times a second, for 490 operations.
- **Latency.** No rate was shown to hold a p99 of 25 ms for a minute. At 4,000 searches/s the cores are 85% busy, and a node that falls behind for a second refuses requests. Fewer than six nodes in a zone are [not balanced by speed](../design/load-balancing.md).

## Interference

Builds and tests kept the other 26 cores, the driver's included, 86 to 93% busy, and shared the cache, the memory and the disk. Other processes and steal time each took at most 0.1% of the nodes' cores, but the cores' speed varied widely:

| Run | Load, documents/s | Nodes' CPU µs per search | Driver's CPU µs per search, whose work is constant | Search p99, ms |
|---|---:|---:|---:|---:|
| 4 minutes earlier: 3M documents, 4,000 searches/s for 12 s | 79,400 | 1,100 | 193 | 15 |
| The table's | 53,500 | 1,260 | 209 | 40–168 |
| 10 minutes later: the same collection after a restart, 3,000 searches/s for 3 minutes | | 1,830 | 281 | 150–185 |

The first of these served 6,000 searches/s for 12 s without a refusal, and 6,500 at most. The last refused 837 requests after its warm-up. So the ratios to the limits are uncertain by a third or more, and these runs cannot separate the cost of a collection's age from the machine's.

Between 1 and 2 s into the load, two peers timed node 1 out, which caused three failovers without a fault. Its core then spent most of its time in the kernel. No request failed.
