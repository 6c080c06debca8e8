# The fixed cost of an asked node

**Problem.** Each node that a search asks costs 110 to 140 µs, even if it has a few of the tenant's rows. The target was 50 µs, and 0.55 times the CPU time per
search on 30 processes. **Both are missed.**

## Profile

30 processes in three zones on 5 cores, 512 shards × 3, 150,000 documents, 600 searches/s with writes, no LTO, commit `f055addc`. A search asked 10 nodes, confirmed its hits
with about 5, sent 30 frames of one message each, and took 4,400 µs.

| Part | Share |
|---|---:|
| Raft driver and heartbeats; WAL | 20%; 4% |
| Index | 12% |
| Socket writes; reads | 9%; 4% |
| Waiting for events and timers | 8% |
| Encoding and decoding messages | 5% |
| Fetches and votes; taking views; early votes | 2.5%; 2%; 1.6% |

No function had more than 2.5% by itself. A node sleeps between two calls while other processes use its core, so every call starts with cold caches and a cold TLB.

**Wrong guess: that pins, the query's encoding or a task per search were the cost.** Taking all views is 2%, and encoding and queuing all requests 1.2%. So I built neither
views per batch, nor a query that is encoded once, nor one task or one confirmation per frame. With one message per frame, there was nothing to share.

## Each change alone

Old and new ran alternately, for 6 or 7 s each. *Wide* is the cluster above. *Zone* is 10 processes with 512 shards × 1, on the same cores and documents.

| Change | Cluster and searches/s | CPU µs per search before | After |
|---|---|---|---|
| Code on huge pages | Wide, 600 | 4,352, 4,075, 4,352 | 3,720, 3,744, 3,755 |
| One timer per step, and a prefetch of the replicas' states | Zone, 400 | 3,516, 3,243, 3,514 | 3,228, 3,198, 3,171 |
| The futures of rare requests are boxed | Not measured | | |

The second row ran at a machine load of 54 to 88, and its gain exceeds what the profile explains, so part of it may be noise.

### Code on huge pages

The program has 41 MB of code, and on a virtual machine each TLB miss walks two levels of page tables. An [earlier attempt](node-search-path.md#each-change-alone) gained 1 to 5% on three nodes, and only when the page
cache happened to use huge pages. Now the linker aligns the segments to 2 MiB, and a node calls `madvise(MADV_COLLAPSE)` on its code. For a file of that size the call took 72 ms once, and 3 ms
afterwards. All processes share the pages, which a copy in anonymous memory would prevent. A kernel that cannot collapse file pages refuses, and nothing changes.

The measured binary was the old one, linked with that alignment and loaded into huge pages by a script. The machine has no hardware counters, so the TLB is an inference. A node with cores of its own will gain less.

### Not kept: slots by the load of the cores

Only a batch avoids the cold start, and [time slots](time-slots.md) make batches, but run only on slow networks. `experiments/slots-by-core-load` also starts them when the cores are busy. Zone, with slots forced off and on:

| Searches/s | Machine load | CPU µs without; with | Median ms without; with |
|---:|---|---|---|
| 600 | 55 | 2,447; 2,163 | 2.6; 7.5 |
| 1,000 | 95 to 130 | 2,003, 1,978, 1,954; 1,942, 1,989, 1,874 | 11, 94, 15; 61, 52, 25 |
| 1,500 | 114 | 1,522; 1,495 | 45; 80 |

In the last two rows the nodes waited for cores, which forms batches without any slot, and some runs of both variants refused searches. So slots saved 12% where cores were to spare, for 5 ms, and almost nothing where they
were not. An idle machine at several thousand searches/s may show a range in which they pay.
