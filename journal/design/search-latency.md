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
