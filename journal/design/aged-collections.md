# The main job on an aged collection

## Problem

The release held about 14,000 searches/s for 15 s. After some hundred thousand writes a search cost more, and the p99 of single seconds
passed 200 ms. I expected the index to be the gap. In a profile after 580,000 writes, it had about 30% of the samples. The allocator had
12%, builds 8%, and the rest was flat. And at 85% of the cores the median latency was 26 ms, for a search of 0.5 ms.

## Method

3 nodes on 8 cores, 1M documents and 0.6M to 4M writes, 12 shards, data in `tmpfs`, no LTO. The Zen 5 machine had a load of 30 to 50 on
its 32 cores, and its speed changed from second to second by more than most gains. So **one running cluster switched between the variants**
every 1 to 3 s, 9 to 16 times each. CPU time is without builds. Latencies are medians over the last second of each turn.

## Each change

| Change | Rate | CPU µs per search | p50, ms | p99, ms: median (range) |
|---|---:|---|---|---|
| [Freed blocks in per-thread arrays](allocator.md#the-stacks-returned-as-arrays) | 13,000 | 484 → 457 | 15.2 → 11.6 | 52 → 32 |
| A second queue for searches, 3 workers | 15,000 | 448 → 457 | 13.1 → 6.6 | 36 (25–399) → 33 (11–234) |
| 3 awake workers instead of 8, one queue | 13,000 | 524 → 494 | 25.7 → 14.1 | 61 (47–138) → 39 (26–210) |
| The same with the second queue | 15,000 | 471 → 446 | 22.7 → 7.9 | 59 (17–142) → 48 (15–289) |
| Merges pause during a backlog, 3 workers | 15,000 | 446 → 435 | 7.9 → 6.3 | 48 (15–289) → **20 (17–41)** |
| The same with 4; with 8 workers | 15,000 | 444; 474 | 10.6; 19.6 | 36 (15–87); 50 (29–92) |

[Rounds of 3 ms](write-path.md#rounds-of-3-ms) and [a profile-guided build](#profile-guided-optimization) were measured apart.

### A second queue

A search is about nine tasks, of which one is costly. With one queue, each waited behind the other searches' costly tasks, so the latency
was several times the backlog. Now the costly task always yields, and yielded tasks resume a few at a time, when nothing else is ready or
after 128 other tasks. Writes and votes overtake them, which also halved the write p50, from 17.2 to 8.7 ms.

| Variant | CPU µs | p50, ms | Best second's p99, ms |
|---|---:|---:|---:|
| One queue; another worker after 4 ms without a break | 448 | 13.1 | 25 |
| One queue; after 1 ms | 478 | 9.6 | 16 |
| 4 searches resume at once | 480 | 8.8 | 13 |
| 4, and another worker once 4 searches wait for each | 457 | 6.6 | 11 |
| 8, with that rule | 463 | 8.2 | 13 |
| 2, and another worker after 1 ms | 485 | 5.0 | 12 |

The product resumes 6, with that rule.

### The share of the cores

[An earlier attempt](executor.md#nodes-that-share-cores) lowered the limit of awake workers by their wait for a core, and got stuck at its
minimum. The limit is now computed, not controlled: the cores that other processes leave, or the process's proportion of the busy time if
that is more. It gives 3 to each of three equal nodes on 8 cores, 4 once one of them dies, and all cores to a node that is alone. A process
that uses its whole share gets one more core, and a worker that is blocked is replaced whatever the limit. The table's figures are those of
a fixed limit.

The price: beside processes that never sleep, a node with fewer runnable threads gets less from the kernel's scheduler. `--cores` fixes the number.

### Merges

All three replicas of a shard rewrite it in the same second, which takes three cores for a second or two. **Wrong guess:** that workers were
blocked meanwhile, on the address space's lock or on the shard's. In a trace of all context switches, no worker slept for more than 37 ms. The cores were
simply full, and workers were preempted for 0.3 s per second and node, although builds run at nice 10.

`SCHED_IDLE` for builds cut the worst second from 210 to 72 ms, but left the median p99 at 39 ms. It can also starve a build that holds a lock.
Instead a build sleeps while 12 searches wait, for at most eight times as long as it has run. Builds of bulk writes or of several memtables
never do, because writes are refused when those fall behind. The build of the [vector copy](vector-copy.md) pauses as well.

### Pacing

Sleeping during a backlog reacts too late. On an idle machine at 59% load, every second with a p99 above 30 ms was one in which all three nodes
rewrote a shard of 87,000 rows, each on a full core for 2 s. Now a build also sleeps without a backlog: from nothing at a load of 25% to four times its
run time at 60%. The load leaves out threads of low priority, so it does not rise and fall with the build itself, and it is 0 without searches.

One binary, 3 nodes on 6 cores of an idle machine, 1M documents on disk, no LTO, one run each in this order:

| Searches/s, duration | Sleep per run time | Search p50 / p99 / p99.9, ms | Seconds above 25 ms | Write p99, ms | CPU µs per search |
|---|---:|---|---:|---:|---:|
| 7,000 for 420 s | **4** | 2.6 / 10.6 / 25 | 8 | 19 | 494 |
| | 0 | 2.4 / 19.6 / 44 | 31 | 26 | 479 |
| 9,000 for 330 s | **4** | 3.4 / 17.0 / 40 | 18 | 24 | 428 |
| | 0 | 3.7 / 28.9 / 74 | 53 | 30 | 432 |
| | 8 | 4.4 / 23.3 / 64 | 50 | 28 | 449 |

A merge then takes up to five times as long. Single seconds still reached 95 to 167 ms, three times in the two runs with 4, for a cause that I did not find.

## What gained nothing

**The merge policy is at a flat optimum.** `node_benchmark`, 14 rounds of 60,000 writes, all four variants at the same time, one run. A search
comes with 0.24 writes on each of three replicas.

| Policy | Search and fetch, µs | Apply and builds per write | Total per search |
|---|---:|---:|---:|
| **Memtables of 1,024 rows, merge factor 3, rewrite at 1/3 of garbage** | 160 | 42 | **190** |
| Factor 8 | 150 | 59 | 193 |
| Factor 8, memtables of 341 rows | 151 | 70 | 201 |
| Rewrite at 1/5 | 152 | 56 | 192 |

| Option | Finding |
|---|---|
| The combined index over 12 shards (`experiments/combined-large-shards`) | Searches saved 46 µs. The second apply, the second merges and the lookups of hits cost 43 |
| Each node's workers on 3 or 4 fixed cores | CPU 494 → 478 µs, but p99 39 → 68 ms |
| Another worker only after 10 ms | CPU 494 → 485 µs, but p50 14 → 19 ms |
| Exact bitmaps of patched values | Not built. Testing patched rows has 1.8% of the profile |
| A tenant directory | Not built. Locating the tenant in all sources has 1.3% |

Shards draw their rewrite thresholds at random since `cb07ebe`, so that they do not all rewrite at once. That was not timed alone.

## Profile-guided optimization

`scripts/build-optimized` against the release build of the same commit, `149716c`. Both clusters ran at the same time on the same 8 cores,
with 400,000 documents, another seed than the training's, and 5,500 searches/s each.

| | Release | Profile-guided |
|---|---|---|
| CPU µs per search, three periods of 8 s | 571, 579, 566 | 518, 508, 499 |
| Search p50, ms | 4.2, 4.9, 4.4 | 3.0, 3.8, 3.7 |
| CPU µs per loaded document | 142 | 132 |

The profile is not committed, because it fits one compiler version and one state of the code. Workloads outside the training were not timed.

## Result

**The target of 25,000 searches/s is missed, and no rate was held for ten minutes.** These runs had all changes of this entry except the
profile-guided build, no LTO, and a machine with a load of 30 to 35, on which everything cost about a quarter more than on an idle one.

| Run, one each | CPU µs per search | Cores | Search p99, ms |
|---|---|---|---|
| 12 shards, on disk, after 620,000 writes: 14,000/s for four minutes | 539, 529, 518, 529 | 7.3 | 246, 178, 130, 137; 0.3 to 2.5% refused |
| 512 shards, in `tmpfs`, after 375,000 writes, with rounds of 2 ms: 10,000/s for 45 s | 585 | 5.9 | 18 in the median second, 67 in the worst |

The p99 met 25 ms in nearly every second in which the nodes used less than 6.5 cores. The tail is therefore no longer that of merges but that
of full cores, and the remaining gap is CPU time per search. It is flat: after the prefetch below, no instruction has more than 1.2% of it.

| Stage (`benchmarks/stages.py`), 13,000 searches/s, after about 4M writes | µs | [Roofline](node-search-path.md#stages) |
|---|---:|---:|
| Index search | 212 | |
| Socket writes; reads | 46; 5 | 8; 1.3 |
| HTTP | 41 | 3 |
| Coordinator | 40 | 4 |
| Raft driver and WAL | 32 | 5 |
| Fetch | 25 | 5 |
| Apply | 22 | 8 |
| JSON request; response | 11; 11 | 2.1; 1.5 |
| Write request | 19 | 1.5 |
| Node service; votes | 15; 15 | 1; 1.5 |
| Executor; RPC | 14; 10 | 1; 1 |
| Segment builds, without a large merge | 14 | |
| **Total** | **533** | |

That profile showed one more miss: the exact stage read the first component of each of the vector copy's candidates before prefetching it,
which had 2.7% of the samples. The fix was not timed.

Two clusters at the same time on 4 cores, with 600,000 fresh documents and about 2,000 searches/s each, resolve small differences. Equal
binaries took 749, 753 and 763 µs against 746, 750 and 766.

| Pair | CPU µs per search |
|---|---|
| With the vector copy; without it | 726, 743, 756; 743, 731, 759 |
| The prototype of this entry's changes on `149716c`; `0ccfe3a` | 698, 714, 707; 721, 738, 738 |

So the copy neither gains nor costs at this size, and other commits of that period cost 3 to 4%, which I did not trace.

Single writes were not worked on. On 4 cores with 100,000 documents, alternating, `67cc5ca` wrote 14,300, 16,000 and 16,500 documents/s, and
`149716c` 13,400, 14,800 and 14,400.
