# The benchmark driver

## Problem

The driver must offer over 40,000 requests/s from 4 cores, check every answer while it does, and work for 400M documents on many machines. Its figures decide what is optimized, so a bias in it is a bias in the product.

## Checking without holding the corpus

Documents are pure functions of a seed, so the driver stores only `(write index, version)` for each acknowledged write. A document's state at any log index follows from that, and the oracle regenerates a tenant as a stream, twice: once for the statistics and once for the rankings.

| Way to share a corpus between drivers | Outcome |
|---|---|
| Each driver writes any key, and histories are merged afterward | Rejected without building it: no check during the run would know the other drivers' writes, and half an hour of history is about 350 MB to move |
| Each driver owns a range of documents | Rejected: a large tenant spans drivers, and its statistics need all of their writes |
| **Each driver owns whole tenants** | Every check is local. The largest tenant is 10% of the traffic, which one driver can send. `single-tenant` is limited to one driver |

Scores that differ only by rounding may be ordered either way by a right implementation. A plain tolerance would also excuse a wrong order of true ties, which must go to the smaller id. The oracle therefore hashes each score's inputs: equal inputs are a certain tie, and only close scores with different inputs get a range of ranks.

## Cost per request

One node, 20,000 documents, searches with 10% writes, the driver on 4 cores of an idle machine, two alternating runs.

| Design | Driver cores at 16,500 requests/s | At 44,000 | Send delay p99 at 44,000, ms | Server µs per search |
|---|---|---|---|---|
| **One work-stealing runtime, one connection pool per node** | 1.79, 1.79 | 3.26, 3.21 | 2.3, 2.0 | 143, 147 |
| One runtime and one pool per thread (`experiments/driver-runtime-per-thread`) | 1.61, 1.64 | 3.14, 3.12 | 4.6, 2.6 | 150, 153 |

I expected the second to save a third, because a profile showed task switches and the allocator's cross-thread frees on top. It saved 3 to 10%, and made the driver's own delay and the server's cost worse, so it was removed. The profile is flat: 36% kernel, and no function above 6% in user space.

At 16,000 searches/s with writes the driver used 2.2 of its 4 cores, so it would have saturated near 29,000. A quarter of that was hyper's general client, which gives each connection a task of its own. Now the task of a request drives its connection, and the driver's threads use the allocator's stacks. Together, on an idle machine, it offers 30,000 searches/s and their writes with 3.1 cores, and 36,000 with 3.3 while a third of them are refused; the send delay stayed below 5 ms at p99.

A plain thread keeps the schedule, because Tokio's timers have a resolution of 1 ms, which is as much as the median search. Its p99 lateness is 0.3 ms at 16,500 requests/s.

## What biased the first figures

- **Builds left over from the load.** The rate search took its first failed trial as an upper bound. Three runs of one version gave 12,240, 11,023 and 5,704 searches/s, and with 512 shards it reported 424/s while using 1.1 of 8 cores. The driver now waits until the nodes are idle, reports that time as `settle`, and repeats a failed trial once. The final rate must still hold for the full duration.
- **Sharing cores with a compiler.** Send delay reached 200 ms at p99 and was counted as the cluster's latency. It is now a column of the report.
- **One connection limit for all requests.** During a flood, other tenants' searches and the health probes waited in the driver behind the flooding tenant. Each now has its own limit.
- **A peer that is not warm.** OpenSearch, after 60 s of load on busy cores, answered 1,378 routed searches/s while its CPU time per search was still falling. That run was discarded.
