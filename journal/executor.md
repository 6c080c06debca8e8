# The executor

## Problem

On nine real machines at 25,000 searches/s, each node made 40,000 to 70,000 context switches per second. On one machine
at low load, the workers went to sleep 6.6 times per search, and a search cost twice the CPU time that it does at
saturation. A sleep and a wake-up cost about 20 µs on these virtual machines, which is more than most tasks do.

Tokio wakes an idle worker for each task that arrives, and that worker wakes another as soon as it finds the task. That
minimizes latency, and no setting changes it. Our budget is 25 ms, of which a search needs about 1.

## Options

| Option | Result |
|---|---|
| Tokio with fewer workers | At 10,000 searches/s, 3 workers instead of 8 used 553 and 496 µs instead of 534 and 559. It still wakes a worker for each event |
| One pinned thread per node, as a model of thread-per-core | 455 µs against 425 with 4 workers on 4 shared cores. User time fell by a tenth, but frames per search doubled. With 8 threads, each would sleep between any two events. Not built |
| **One queue, and workers added only while the awake ones never run out of tasks** | Below |

The chosen executor is 200 lines on `async-task`. Sockets and timers stay Tokio's.

## Measurements

The monitor's interval. Three clusters ran at the same time on the same 8 cores, with 100,000 documents. One run:

| | Tokio | 200 µs | **500 µs** |
|---|---:|---:|---:|
| 2,000 searches/s each: CPU µs per search | 926 | 855 | 795 |
| Of that, workers + monitor | 678 | 522 + 91 | 499 + 51 |
| Sleeps of workers + monitor per search | 6.6 | 2.8 + 4.1 | 2.5 + 2.4 |
| Search p99, ms | 2.4 | 3.1 | 2.9 |
| 5,000 searches/s each, cores nearly full: CPU µs per search | 445 | 458 | 436 |

**Wrong guess:** I took the monitor for free. Its own sleep costs as much as a worker's, and at 200 µs it used up more than
half of the gain.

One cluster on 8 cores of an idle machine, 1,000,000 documents, `4ae548c` against `9249ee9`, two runs each:

| | Tokio | This executor |
|---|---|---|
| 10,000 searches/s: CPU µs per search | 534, 559 | 459, 442 |
| The same: p50 / p99, ms | 1.2 / 4.3, 1.3 / 5.1 | 2.6 / 8.3, 2.4 / 7.2 |
| 24,000 offered, saturated: CPU µs per search | 423, 371 | 396, 385 |

It saves 14 to 21% below saturation and costs about 1.2 ms at the median. At saturation no worker sleeps in either
executor, and they are equal.

Write-until-searchable did not change: with both versions running at the same time, its p50 differed by at most 0.2 ms in
five runs. Three runs one after the other had shown 8 to 11 ms against 2 to 6, on a loaded machine whose disk was filling up.

## Nodes that share cores

At saturation three nodes keep 24 workers awake on 8 cores. A worker that waits for a core holds up its task for whole time
slices. `--cores` sizes a node's workers, pools and search slots for its share. 1,000,000 documents, 20,000 searches/s, on a
loaded machine, alternating:

| | 8 (the default) | `--cores 3` |
|---|---|---|
| CPU µs per search | 360, 347 | 323, 317 |
| p50 of a middle-sized tenant, ms | 7.4, 4.6 | 2.5, 2.5 |
| p99, ms | 32, 38 | 10, 44 |
| Saturated at 23,000 offered: CPU µs per search | 335, 335 | 331, 331 |

**Failed: finding that share by itself** (`experiments/worker-limit`). The monitor read how long the workers waited for a
core, lowered the limit of awake workers above 40% of their CPU time, and raised it below 15%. Searches became cheaper, 292
to 302 µs, but the nodes used only 6.8 to 7.0 of 8 cores and served 17,200 to 18,100 of 23,000 searches/s instead of 22,500.
Workers wait for more than 15% even while a core is idle, so the limit probably fell to its minimum of 2 and stayed there. A
second version would also have to raise the limit whenever the workers use most of it.

## What Tokio's workers had provided

- **A budget per poll.** Without it, the loop that discards a refused body would never yield while its client keeps
  sending, and its timeout would never fire. Each task therefore runs inside `Handle::block_on`, which sets the budget,
  at about 1 µs per search.
- **`yield_now` after I/O.** The search scheduler relies on it to see a backlog. Yielded tasks have a list of their own,
  which joins the queue after each poll for events.
