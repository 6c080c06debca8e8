# Where the time goes at full size, in release 0.5.0

**The nodes have too much to do, and then wait for the slowest of 30.** A search costs 13.6 ms of CPU time, of which the index takes 69%. Nine in ten of its nodes have answered after 16 ms, and the last after 30. A sudden start refuses over half of the searches for 20 s, while most cores are idle.

A model measured `87ef19e8` once, with frame pointers and a trace of every 53rd search. The cluster had 400M documents in 512 shards × 3 under `hash`, on 90 virtual machines of 8 cores in three zones, with 6 drivers. **These were Zen 3 machines without AVX-512,** so a search costs more than the manual's 10.4 ms. Their network is tunnelled through their own cores. No check found a wrong answer in 10.0M responses, 1.8M read-backs, 217 brute-force samples and 1,536 digests.

## Questions, written before the clusters were started

One machine cannot answer these: 400M documents need 1.4 TB, and a search's 30 nodes must differ in speed and be joined by a real network.

1. Which stages take a search's CPU time and latency, and how much is fixed, or grows with the tenant?
2. When have half, 90% and all of a search's nodes answered, and why are the last ones last?
3. Where does the bulk load's time go, and how long is its tail?
4. What limits the rate, and which nodes refuse when a zone is lost and returns?
5. Are the answers right under `tenant` routing, and why does a search still cost 6.7 ms there? **Not run.**
6. Added after the first run: what do other placements and read protocols reach on this network, and what is the floor without any work?

## The table

| | Load | Merges after it | 25,000 searches/s, seconds 60 to 300 | Sudden start, first 20 s | 40,000 searches/s |
|---|---|---|---|---|---|
| Taken | 462 s | 168 s more | 13.6 ms of CPU per search; 0.28% failed | 10,300/s served | 27,500/s served |
| Limit (estimate) | 25 s with the merges | | 1.6 ms | 25,000/s | 44,000/s at today's cost |
| Taken ÷ limit | 25 | | 8.5 | 2.4 | 1.6 |
| Half / 90% / the last had finished | Loaders: 404 / 449 / 468 s | Nodes: 582 / 598 / 630 s | A search's nodes: 10 / 16 / 30 ms; p99 22 / 31 / 167 | 8 / 15 / **217 ms** | |
| Median / p99 of a search, ms | | | 54–75 / 183–324, by 20 s | 387 / 958 | 84 / 397 |
| Computing: the process; its system calls | 21%; 9% | 14%; 5% | 42%; 5% | 21%; 5% | 43%; 5% |
| Sending: the tunnel, and in the load the loaders | 13% | 3% | 11% | 11% | 11% |
| Taken by the host (steal time) | 7% | 2% | 5% | 8% | 7% |
| Idle with disk I/O pending | 2% | 2% | 0.5% | 0.3% | 0.6% |
| Idle otherwise | 47% | 74% | 37% | 55% | 34% |
| Waiting for | The slowest shard, since each request needs all 512 | About two building threads per node (inferred) | The slowest node, then the confirming round | Lost packets | Admission, beside the slowest nodes |
| Why the last were last | All nodes advance in step | Not traced; three of the last five had steal time | Nine nodes gave 41% of the last answers: those with steal time, or with slower cores | A retransmission timeout of 200 ms | |

Shares are of all 720 cores. **Limits:** a search needs about 24 µs per node for the index (the roofline of a tenant's search, weighted by traffic), 12 µs for the call, and 90 µs for its coordinator and writes. A loaded document needs 35 µs ([the run on small nodes](where-the-time-goes.md)). Both are Zen 5 estimates, times the measured 1.3 for these machines. Steal time and the tunnel's own share leave about 600 cores.

## A search

The last column is from 16 s of their own, whose final checks were not run.

| CPU time | Share | µs per node | Share for tenants under 400,000 documents, which cost 6.4 ms without writes |
|---|--:|--:|--:|
| Vector ranking | 39% | 178 | 17% |
| Keyword ranking | 14% | 64 | 8% |
| Term lookups and plan | 9% | 43 | 12% |
| Masks and the rest of the index | 7% | 30 | 7% |
| Node service: scheduler, views, pins, votes, a CPU timer per call | 8% | 35 | 15% |
| Coordinator | 5% | 24 | 13% |
| RPC, sockets, executor | 11% | 49 | 24% |
| HTTP | 2% | 8 | 3% |
| Raft, WAL, apply, builds | 5% | 23 | 1% |

| Tenant's documents | Share of searches | Mean run time on a node, µs | Mean wait for a core, µs |
|---|--:|--:|--:|
| 41M | 10% | 1,273 | 2,680 |
| 4M to 21M | 20% | 570 | 2,690 |
| 400,000 to 4M | 24% | 261 | 2,660 |
| 41,000 to 400,000 | 23% | 136 | 2,660 |
| Fewer | 23% | 92 | 2,670 |

The median search waits 4.6 ms for its slot, 29.5 ms for its nodes, 0.07 ms for the merge and 11.6 ms for the confirming round. The client's and the forward's round trips add about 12 ms. It makes 35 calls instead of 30, because each hedge or diversion becomes several. Nodes send 14 frames and 55 kB per search.

## Failures

- **A sudden start collapses, in both of two tries.** The first failed 361,000 searches in 40 s. Retransmissions rise from 250 to about 7,000 a second. A search then makes 48 calls, one of which meets TCP's timeout, and its hedges send more packets. Request frames stay at 400,000 a second for 40% of the searches. Time slots are off when the load begins, and the replay without slots collapses alike. That this starts the loop is an inference.
- **Two machines made every refusal of the steady state.** The host took over half of their CPU time. They refused requests as entry nodes ("too many requests in progress"), while 263 cores were idle.
- **A zone's loss and return** at 15,000 searches/s failed 6,717 searches in 60 s. Half came from one of those two machines. The restarted nodes raised the CPU time per search by up to a third for a minute.
- **The load** wrote 108 GB per node to keep 14.8 GB, and built 63 GB of segments. `pread` and `pwrite` of builds took 18% of its CPU time. It also caused 184 failovers without a fault.
- **A comparison of digests** takes 200 to 560 cores for over 30 s, and goes on after its client has left.

## Other designs on this network

A prototype replays searches with the measured work per call as synthetic CPU time. It ran on 90 other machines, whose steal time was two to three times as high and drifted. Each cell lists three alternated trials of 7 s at 25,000 searches/s, so compare by position. Every row chooses replicas by the delay that nodes report. Its policies are simple, and it has no admission control.

| Design | p50 ms | p99 ms |
|---|---|---|
| Today's work, in three designs of an earlier pass | Overloaded: over 550 | |
| **40% of today's work** | 74, 74, 50 | 200, 174, 141 |
| Plus short calls first, and clients that choose the less busy entry node | 71, 58, 46 | 166, 131, 120 |
| Plus one round trip: shared probes, and documents with the candidates | 58, 54, 45 | 147, 127, 104 |
| 40%, with the same shards on three nodes, so that a hedge is one call | 115, 71, 44 | 312, 188, 112 |
| No work at all, two round trips, balanced entry nodes | 48, 39, 36 | 108, 93, 88 |
| The third row at **50,000** searches/s | 160, 73, 104 | 422, 190, 246 |

- **Less work is the large lever.** It turns overload at 25,000 into 50,000 without a timeout.
- **Short calls first, with balanced entry nodes,** gains 4 to 22% of the median and 15 to 25% of the p99. One round trip gains 3 to 18% more.
- **Aligned placement failed,** against my expectation. It gains nothing reliably, and collapsed at 50,000 and without a zone, where scattered placement did not (one to four trials each). Two slow machines in one set probably limit the whole cluster.
- **Without time slots,** a search sent 144 frames, and the median was 262 ms (one trial).
- **These machines cannot show a p99 of 25 ms.** So state latency as a ratio to the replay without work, on the same machines.

The first pass of these trials burned work by iteration count, which overstates it on shared cores.
