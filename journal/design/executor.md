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

## Batches, and workers that wake each other

The monitor's 500 µs timer remained the largest cost of the executor. Now a worker takes up to 16 tasks at once, busy workers
wake another after 4 ms, and the monitor runs every 10 ms, only to replace a blocked worker and requeue its batch. A search yields
before it starts only if the node has a backlog.

A prototype on `67cc5ca` saved 20% on the main job, nothing in overload, and 27% at a fan-out of 30. Alone, the slower growth saved
5%, batches cost 1% and the skipped yield saved 1%, so the parts depend on each other. A monitor interval of 4 ms alone saved 14%.

The repetition: 3 nodes on 8 cores of a **loaded** machine, 300,000 documents, no LTO, alternating runs of 3 s. The older binary
also lacked a few unrelated commits. The machine's load decided the latencies, which had no consistent order.

| CPU µs per search | Before | With batches |
|---|---|---|
| 2,000 searches/s | 1,035, 1,201, 1,241 | 860, 1,095, 973 |
| 8,000 searches/s | 445, 560, 570 | 439, 490, 529 |

### A batch needs a time limit

**Wrong guess:** that 16 tasks are a short time. That holds for a small corpus only. With node requests of 2 to 4 ms, one worker
kept the whole queue as its batch, and the workers that it woke found nothing and slept again. Now a batch ends after 1 ms, its rest is
requeued, and tasks behind long ones get another worker at once. Saturated workers also count as a backlog, however few tasks wait.

Both changes were switched together in one binary, on the same loaded machine:

| | Without the limit | With it |
|---|---|---|
| 9 nodes of 4 workers whose requests sleep for 2 to 4 ms, 1,500 searches/s: p50, ms | 42, 37, 39 | 18, 18, 19 |
| The same: p99, ms | 89, 87, 79 | 34, 37, 36 |
| The same: CPU µs per search, without the sleeps | 2,601, 2,129, 2,457 | 2,838, 2,848, 2,924 |
| Main job, 200,000 documents, 8,000 searches/s: CPU µs per search | 450, 438, 478 | 443, 452, 501 |
| The same with 30,000 offered: searches/s served | 16,613, 15,066, 16,977 | 21,650, 17,984, 16,385 |
| The same: write p50, ms | 158, 375, 114 | 95, 96, 289 |

The prototype had raised the write p50 in overload from 23 to 68 ms. These runs are too noisy to say whether the limit undoes that.

## Against Tokio on idle machines

Machines of 8 cores, 3 nodes on 6 cores, 500,000 documents, 6,000 searches/s, no LTO, alternating (`experiments/plain-tokio`).
The executor had batches without the time limit.

| CPU µs per search | Tokio | This executor |
|---|---|---|
| Machine 1 | 737, 737, 745 | 583, 598, 592 |
| Machine 2 | 708, 721, 672 | 568, 438, 498 |

Two more machines were overloaded in their first runs with either, and most with this executor, which ran first. Later it took 622
and 726 µs there, against 731 and 774 to 792. The executor stays.

## What remains outside the index

One profile of the main job at 8,000 searches/s with 300,000 documents, without LTO, by the symbol of each sample:

| Part | Share |
|---|---:|
| Kernel: workers 12.7%, peer connections 5.2%, log 4.7% | 23% |
| Allocator, still with [its stacks](allocator.md) | 6.5% |
| HTTP; JSON; coordinator | 5.7%; 3.5%; 3.4% |
| Votes on the unapplied log (`may_write_key`, `inspect_tail`) | 1.6% |
| Block cache | 1.0% |
| Time slices; pins and leases; memory reservations; body and parameter checks | 0.5%; 0.3%; 0.3%; 0.3% |

The last two rows are lower bounds, because inlined code counts for its caller. Apart from the allocator and `memmove`, no function
of ours outside the index has more than 1.1%.

## Later changes

Searches now always yield, into a second queue, and the limit of awake workers follows the idle time of the cores. Both are in
[aged-collections.md](aged-collections.md).
