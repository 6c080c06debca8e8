# The main job's search: CPU time and latency

## The regression that was none

An earlier comparison had `716be40a` 10 to 19% above release `2929111` in CPU time per search. I repeated it with `c9619aab` on an idle machine: LTO builds, three nodes
on 8 cores, 1M documents, 12,000 searches/s with writes, two phases of 7 s. It waited until the builds after the load had ended, and read each thread's CPU time from the scheduler.

| Alternating runs, µs per search | `2929111` | `c9619aab` |
|---|---|---|
| First phase | 336, 379, 392 | 352, 360, 375 |
| Second phase | 353, 394, 396 | 370, 356, 378 |
| Of the first: workers | 306, 345, 356 | 319, 327, 340 |
| Peer I/O; WAL; builds | 16–19; 11–14; 1 | 17–19; 12–13; 1 |
| Times that a worker was scheduled, per search | 0.31 to 0.34 | 0.34 to 0.36 |
| Search p50, ms | 4.2, 4.7, 4.9 | 3.3, 3.5, 3.4 |

**The two are equal within the drift of the machine**, which was 17% for one binary in three minutes. I found no cause of the earlier difference, and removed none.

## The profile is flat

Attributed to source lines, no line of a profile at 6,000 searches/s has more than 1.1% of the samples, and no file more than 2.3%. Of 400 µs, the index has 112, the fetch 22,
JSON 20, the rest of the coordinator and HTTP about 90, the workers' sockets 30, applying 22, and Raft with the WAL 56. So a large gain has to come from something that all stages share.

## One codegen unit

The same commit with 16 units per crate, the default, and with one. Each run had two clusters side by side, and rotated the same executor settings in both. Means of each run:

| µs per search | 16 units | 1 unit |
|---|---|---|
| 12,000 searches/s | 451, 430, 446 | 421, 387, 406 |
| 18,000 searches/s | 405, 391, 407 | 388, 362, 385 |
| Build on 32 cores, s | 166 | 385 |

That is 8% and 6% less, so it is the default now. An earlier attempt with fat LTO had dismissed a similar difference as noise, after two runs.


## When to wake another worker

At 12,000 searches/s the cores are half idle, and yet the median was 3.4 ms, against 0.9 ms at 4,000. Each node then needs 1.3 workers. One worker fell behind for 4 ms before it woke
another, and while it ran a batch, nobody read the sockets. A search waits for them three times: for its request, at the peer for its probe, and for the reply.

One cluster changed its setting every 2 s (`experiments/executor-switches`). The layout is that above, with the data in `tmpfs` and 16 codegen units. Each figure is from 12 runs, two at a time.
**The host was contended**, so all figures are high.

| Another worker after | Searches that resume together | Mean µs per search | Search p50, ms: median (range) |
|---|---:|---:|---|
| 4 ms, as before | 6 | 447 | 4.4 (3.7–5.1) |
| 1.5 ms | 6 | 444 | 3.9 (3.0–4.8) |
| 0.7 ms | 6 | 444 | 3.0 (2.6–4.3) |
| 0.3 ms | 6 | 467 | 2.6 (2.1–3.9) |
| At once | 6 | 521 | 3.1 (1.7–4.0) |
| 1.5 ms | 3 | 476 | 3.1 (2.6–3.9) |
| 0.7 ms | 3 | 467 | 2.8 (2.4–3.9) |

**The product still waits 4 ms.** `experiments/wake-policy` takes 0.4 ms up to a load of 65% of the cores, rises to 4 ms at 85%, and keeps 4 ms without searches, because builds may then
fill the cores. From the table I expect 40% off the median for about 4% more CPU time. That policy itself was never run in a cluster, and the table predates the shared Raft rounds.

## What gained nothing

| Option | Result |
|---|---|
| mimalloc frees only whole huge pages (`MIMALLOC_MINIMAL_PURGE_SIZE=2048`). After a load, only 55% of the heap was on huge pages | Two clusters side by side, six runs: 468 µs without, 465 with |
| A search yields after the gather and after the fetch, so that each stage runs for several searches in turn | No difference that the runs could resolve |
| No second queue for searches | The p99 doubled at 12,000 searches/s |

In the runs of the last two rows, a mistake in my script mixed each setting with its neighbor, so they show only large effects.

Decoding stored text eight codes at a time (`experiments/grouped-decompression`) is not in the product, and was not timed alone. Its function had 1.5% of the profile.
Half of the table's runs had it, on a later commit. They took about 11% less CPU time, but also met less contention, so I attribute nothing to it.

## Not done

- **The fixed cost of an asked node** has had only the gain of the codegen unit. With 8 processes and 17 shards on each, a search asked 4 nodes and took 905 µs. An asked node spent about 48 µs in the
  index, on 12,500 documents, 12 on decoding and encoding, 4 on views and votes, and 25 on its sockets. The coordinator spent another 10 on each reply. No part is large.
- **A separate path for a node that has every shard.** The calls, pins and tallies that it would skip have about 15 of 400 µs.
- **Profile-guided optimization by default** would save about 10% more, but needs a stored profile for one compiler version.
