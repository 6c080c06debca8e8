# What a search costs outside the index

**Problem.** The budget of the main job on 8 cores is 320 µs of CPU per search, writes included. The first profile of
three nodes with 1M documents had the index at only 31%. The kernel had 23%, the allocator 14%, and the rest was spread
over HTTP, JSON, the coordinator and the executor, with no function above 1%.

The machine was shared with compilers, and identical runs differed by up to 2×. Shares of one profile are more reliable
than the totals.

## Stages

CPU µs per search with its 0.24 writes, on all three nodes: `helpdesk`, 1,000,000 documents, 8 cores, commit `c146a54`, the
nodes nearly saturated. One profile per column, split by `benchmarks/stages.py`, on a Zen 5 machine with a load of about 40
on its other cores. A stage includes its kernel time, except for the sockets of the workers.

A roofline is the cost with warm caches and full batches. *Measured* ones come from a loop that does nothing else; the others
are estimates.

| Stage | 12 shards | 512 shards | Roofline | Basis of the roofline |
|---|---:|---:|---:|---|
| Index search | 119 | 477 | | See the entries on the indexes |
| HTTP: hyper, limits, metrics, admission | 37 | 48 | 3 | 1.24 requests with 200 bytes of headers each way |
| Coordinator: query, merge, fusion, tallies | 31 | 42 | 4 | Sorting and hashing 100 candidates |
| Socket writes | 23 | 40 | 8 | Measured: 5.6 µs per loopback write of 6 kB, × 1.4 writes |
| Fetch | 21 | 17 | 5 | 10 documents × 3 overlapped cache misses, and 5 kB decompressed |
| Node service: scheduler, views, tokens | 13 | 23 | 1 | 12 views and two locks |
| Apply | 13 | 21 | 8 | 0.72 entries, of which 45% index text at 25 µs |
| Executor | 12 | 11 | 1 | 8 task polls |
| Raft driver, with its sockets | 11 | 29 | 5 | Measured: 20 µs per entry on three nodes, with the WAL |
| Write request: routing, JSON, proposal | 10 | 16 | 1.5 | Measured: 3 µs to decode a document; 0.24 requests |
| WAL | 9 | 15 | | In the Raft driver's |
| JSON request | 7 | 8 | 2.1 | Measured |
| Votes | 6 | 10 | 1.5 | 14 shard votes × one cache miss |
| JSON response | 6 | 5 | 1.5 | 6 kB copied and 30 floats formatted |
| RPC, without sockets | 6 | 7 | 1 | 2.4 messages |
| Socket reads | 5 | 7 | 1.3 | Measured: 0.9 µs per read, × 1.4 reads |
| Segment builds | 5 | 0 | | 7 s include no large merge |
| **Total** | **331** | **774** | | |
| Outside the index and its builds | 207 | 297 | 44 | |

Per search with 12 shards there were 0.4 voluntary and 0.2 involuntary context switches, 0.3 page faults, 0.16 request frames
for 2.4 messages, and 0.06 replication frames. Allocations were not counted, because the allocator made them cheap.

**The gap is cold caches, and not work.** Most stages take 3 to 12 times its roofline, and no function outside the
index and the kernel exceeds 3%. A search sweeps the caches of its core, waits for a vote, and continues on another core. A dependent
load from memory takes 250 to 400 ns here.

## Each change alone

| Change | Gain | How it was measured |
|---|---|---|
| [A stack of freed blocks per thread](allocator.md) | 10% | Simultaneous clusters, one run |
| [Unused memory is kept for 10 s](allocator.md#returning-memory) | At most 4 to 15% | Idle machine, two runs, with 20 s |
| [Few awake workers](executor.md) | 14 to 21% at 10,000 searches/s; none at saturation | Idle machine, two runs |
| [`--cores 3`](executor.md#nodes-that-share-cores) | 9 to 10% at 20,000 searches/s; 1% at saturation | Loaded machine, two runs |
| [Response encoder and no router](http-and-json.md#with-cold-caches) | About 3% and 1% | Shares of profiles |
| Votes from a replica's last 64 written keys | Votes fell from 4.6 to 2.3%, but fetching rose as much | Shares of simultaneous profiles |
| Decompressing text through a stack buffer | Its function had 8 µs; the fetch stage fell from 20 to 19, within the noise | Shares of profiles |
| A quarter of the search rotation for one tenant | See below | |
| **Not kept:** fat LTO with one codegen unit | 386 and 354 µs against 396 and 385, in a period in which identical runs differed as much. The build takes 410 s instead of 147 s | Idle machine, two runs |
| **Not kept:** the program's code on huge pages | 1 to 5%, and only if the page cache happens to hold the binary in huge pages | Idle machine, two runs |
| **Not kept:** [HTTP without hyper](http-and-json.md#with-cold-caches) | 2% | Shares of simultaneous profiles |
| **Not kept:** [an adaptive worker limit](executor.md#nodes-that-share-cores) | Lost a fifth of the capacity | Loaded machine, two runs |

Not tried: profile-guided optimization, which suits a flat and cold profile best but needs a stored profile for one compiler
version; `O_DIRECT` for the WAL, and longer Raft rounds, each estimated at 1 to 2%.

**Result.** With `--cores 3` on the loaded machine, 22,000 searches/s ran for 7 s at a p99 of 15 ms, 274 µs per search and
6.0 cores. The next phase, at 25,000, had a p99 of 235 ms and refused 11% of the searches. With default settings 22,000 had a p99
of 100 ms. 25,000 was not sustained in any of these runs.

Held for 60 s, 21,000 searches/s with `--cores 3` missed too: p99 66 ms, 350 µs per search, and 0.25% refused. The p99 of single
seconds went from 7 to 183 ms and back every few seconds. Segment builds, whose threads take about a tenth of full cores at nice 10,
and the machine's other load are the likely causes; I did not separate them.

The other targets, alternating `8770fe9`, which has the allocator but Tokio's workers, with `c146a54`, on the same loaded machine:

| | `8770fe9` | `c146a54` |
|---|---|---|
| Bulk load, documents/s | 73,500, 74,800 | 85,600, 101,800 |
| Durable writes/s, for 3 s | 47,700, 44,300 | 41,100, 50,500 |
| Write until searchable, p50 ms | 2.1, 2.4 | 2.2, 1.8 |

With `--cores 3` and held for 60 s, writes reached only 29,900/s, and the p50 until searchable was 3.0 ms.

## The largest tenant decided the p99

Waiting searches took one turn per tenant. The largest tenant sends a tenth of all searches, so it fell behind whenever more
than ten tenants waited, and caught up only at the end of a busy period. Just above capacity its p99 was 766 ms and that of a
middle-sized tenant 70 ms; at 20,000 searches/s, 41 against 28 ms, and 18 against 9. A tenant may now hold up to a quarter of
the rotation. The two then have the same p99 (92 and 92 ms, 39 and 37 ms), and that of all searches just above capacity fell
from 412 to 93 ms. A flood that meets few other tenants still gets one turn.

## Taking 512 views

A search loaded each shard's view and dropped it again: 1,024 atomic writes to cache lines that all cores share. Searches
now share one set of views, in chunks of 16, and compare each shard's applied index with the cached one, which only
reads. With 512 shards and writes at 25:6, taking views is 1.0% of the nodes' CPU time, or 18 µs. The earlier cost was
estimated at 150 µs or more, but not profiled alone.

## Votes

A check carried two heap strings per hit, cloned for each voter, and each voter loaded a view. Ids are now inline
strings, the tenant is sent once, and a voter whose log ends at the searched position touches neither keys nor a view.
This went in together with the shared views and was not timed alone.

## Seeing a backlog

Searches run on the workers that also serve sockets, which saves two hand-offs. An overload then queues in the sockets
and in the executor, where nothing can refuse it. **Wrong guess:** one slot per core and one extra worker would leave a
thread free to read requests into a visible queue. Workers spend less than half of their time in searches, so the slots
were never all taken, and latency reached 610 ms without one 429. A search now takes its slot and then yields until its
worker has nothing else to do.

The queue first refused any search that would wait 50 ms. On slow cores, 256 closed-loop clients then got 429 for 34% of
their searches and 128 clients for 9%, although the mean wait was about 150 ms and the deadline 1 s. Such a queue cannot
grow, so one of fewer than 256 searches now refuses nothing.

## A purge and the shared views

The shared views keep a replaced segment alive for up to a second, and a segment that no checkpoint has named is removed
only when its last holder drops it. The purge test once found deleted text in such a file after the purge had returned. A
cancelled build that is still running leaves the same kind of file. A purge now waits until the directory has no
temporary file beyond those of the current view.
