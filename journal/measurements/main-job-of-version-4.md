# The main job of version 4

Release 0.3.0 (`2929111`) and `46d9cdc7` alternated three times, the release first, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
Both were built with `cargo build --release --locked`, and each used its own driver. `46d9cdc7` does not have shard splits. The three commands ran at the same time:

```sh
BENCH="raftsearch bench --documents 1000000 --step-duration 2 --warmup 2 --samples 32 --settle-timeout 20 --duration 15"
TMPDIR=/dev/shm taskset -c 20-21 $BENCH --cpus 12-19 --first-port 28010 --phases load,max-rate --shards 512 --rate 6000 &
TMPDIR=/dev/shm taskset -c 30-31 $BENCH --cpus 22-29 --first-port 28020 --phases load,max-rate --workload single-tenant --write-ratio 0 --rate 4000 &
taskset -c 8-11 $BENCH --cpus 0-7 --first-port 28000 --phases load,mixed,max-rate,visibility,writes,writes --rate 12000
wait
```

No run had a wrong answer. **The release's first run was disturbed:** the virtual CPUs waited 84 s for the host's, against 2 to 5 s in the five other runs.

## `helpdesk` with 12 shards

| Runs 1; 2; 3 | 0.3.0 | `46d9cdc7` | Target |
|---|---|---|---|
| Loaded documents/s | 47,788; 90,868; 100,803 | 83,811; 88,659; 90,583 | 160,000 |
| CPU µs per loaded document | 156; 85; 78 | 93; 87; 86 | |
| 12,000 searches/s: search p50, ms | 7.01; 5.34; 4.86 | 3.66; 3.10; 3.52 | 2.5 |
| Search p99, ms | 22.40; 18.56; 16.51 | 10.56; 9.54; 10.43 | 25 |
| Write p50, ms | 13.05; 11.01; 10.62 | 6.08; 4.99; 5.73 | 4 |
| Write p99, ms | 28.16; 24.96; 23.68 | 14.59; 12.99; 14.14 | |
| CPU µs per search | 493; 422; 393 | 442; 387; 431 | |
| Searches/s held | 13,281; 11,408; 15,236 | 16,560; 16,029; 16,862 | 25,000 |
| CPU µs per search at that rate | 487; 481; 411 | 382; 438; 389 | 320 |
| Write until searchable, p50 ms | 1.74; 2.19; 1.70 | 1.64; 1.81; 1.57 | 2 |
| Single writes/s, first 15 s | 29,011; 28,071; 27,193 | 34,160; 30,535; 32,984 | 40,000 |
| Second 15 s | 28,796; 29,083; 30,792 | 30,831; 34,936; 31,196 | 40,000 |
| p99 of the worse 15 s, ms | 44; 42; 45 | 52; 51; 51 | |
| Resident MiB of all nodes after those | 8,913; 8,674; 8,834 | 9,690; 10,060; 9,705 | |
| Vector recall@10 | 0.995; 1.000; 1.000 | 0.996; 1.000; 1.000 | 0.95 |

## The other two workloads

| Runs 1; 2; 3 | 0.3.0 | `46d9cdc7` | Target |
|---|---|---|---|
| 512 shards: loaded documents/s | 40,983; 78,915; 85,320 | 73,929; 74,779; 77,535 | |
| Searches/s held | 7,872; 11,808; 11,808 | 11,224; 11,635; 12,022 | 22,000 |
| CPU µs per search at that rate | 517; 495; 516 | 520; 487; 499 | |
| Vector recall@10 | 1.000 in all | 1.000 in all | 0.95 |
| `single-tenant`: loaded documents/s | 54,321; 102,194; 103,664 | 98,850; 99,274; 99,650 | |
| Searches/s held | 4,073; 5,520; 5,079 | 6,110; 6,334; 5,621 | 10,000 |
| CPU µs per search at that rate | 1,370; 1,180; 1,227 | 1,119; 1,092; 1,198 | |
| Vector recall@10, of 19 to 35 samples | 0.968; 0.982; 0.980 | 0.995; 0.997; 0.983 | 0.95 |

## Every trial of 15 s

Each entry is the offered searches/s, then the search p99 in ms and any requests refused as `overloaded`. The last one of a cell was held.

| Workload, run | 0.3.0 | `46d9cdc7` |
|---|---|---|
| 12 shards, 1 | 13,281 (23.9) | 18,000 (202; 4,579 refused), 16,560 (10.6) |
| 2 | 11,408 (18.7) | 18,937 (53.5), 17,423 (89.1), 16,029 (22.4) |
| 3 | 18,000 (220; 14,956 refused), 16,560 (120), 15,236 (21.3) | 19,921 (249; 27,698 refused), 18,328 (150; 1,414 refused), 16,862 (12.3) |
| 512 shards, 1 | 8,556 (38.9), 7,872 (18.3) | 12,199 (58.9), 11,224 (16.9) |
| 2 | 12,834 (27.3), 11,808 (21.1) | 14,941 (65.5), 13,746 (37.4), 12,647 (26.0), 11,635 (16.6) |
| 3 | 12,834 (168; 1,112 refused), 11,808 (20.7) | 14,203 (46.3), 13,067 (30.2), 12,022 (20.4) |
| `single-tenant`, 1 | 4,427 (29.4), 4,073 (19.5) | 6,641 (37.1), 6,110 (23.0) |
| 2 | 6,000 (57.9), 5,520 (23.8) | 8,133 (134; 655 refused), 7,483 (220; 2,116 refused), 6,884 (121), 6,334 (15.4) |
| 3 | 6,000 (226; 38 refused), 5,520 (26.4), 5,079 (23.9) | 6,641 (36.4), 6,110 (45.1), 5,621 (16.1) |

## Conclusions

- **Every throughput target is missed.** At 12,000 searches/s, write latency and the search p99 fell by 40 to 50%, with no measurable change of CPU time.
- The release's second run held less than the 12,000 searches/s that it had just served within 25 ms. The rate search is that noisy, so the gain in the held rate is less certain than its medians suggest.
- Against the mean of the release's two undisturbed runs, loads were 9%, 8% and 4% slower (12 shards, 512 shards, `single-tenant`). The cause was not traced.
- Three simultaneous loads were a poor layout for that figure: [alone](writes-of-version-4.md), a slightly earlier build loaded 123,000 to 144,000 documents/s, and [the release](cost-of-version-4.md) 133,000.
- Single writes gained 13%, for a higher p99 and about 1 GiB more resident memory.
- Not measured: a run of ten minutes, searches after millions of writes, and a comparison with `baseline` (`acec4f7ff493`), for which no time remained. [Its own figures](baseline.md) come from another driver and layout.

## The earlier builds in docs/performance.md

| Figures | Commit |
|---|---|
| Ten phases of 60 s | `1681b83` |
| One phase of 600 s | `86479d1` |
| Other systems, and features | `46a869b` |
| 512 shards directly after `writes`, and release 0.1.0's single writes | `e042eec` against release 0.1.0 |

The page's previous table follows, in which "Now" is `e042eec`. Its searches came after the phase `writes`, so its rates are not comparable with those above.

```sh
BENCH="taskset -c 8-11 raftsearch bench --cpus 0-7 --documents 1000000 --step-duration 2 --warmup 2 --samples 32"
$BENCH --phases load,visibility,writes,mixed,max-rate --rate 12000 --duration 25
$BENCH --phases load,writes,mixed,max-rate --shards 512 --rate 9000 --duration 15
$BENCH --phases load,max-rate --workload single-tenant --write-ratio 0 --rate 4000 --duration 10
```

A rate is *held* if no request fails and the search p99 is at most 25 ms, for the command's `--duration`. The `helpdesk` collections have had some hundred
thousand writes by then, and get 6 writes per 25 searches.

| Measure, three runs each | Release 0.1.0 | Now | Target |
|---|---|---|---:|
| `helpdesk`, 12 shards: searches/s held | 14,300; 14,700; 17,100 | **14,700; 16,000; 17,100** | 25,000 |
| CPU µs per search at that rate, writes included | 413; 398; 387 | **422; 422; 392** | 320 |
| Search p99 at 12,000/s directly after the phase `writes`, ms | 46; 145; 156 | 21; 20; 24 | 25 |
| 512 shards: searches/s held | 3,800; 3,800; 3,800 | **8,600; 8,600; 8,600** | 22,000 |
| `single-tenant`, no writes: searches/s held | 3,700; 3,600; 4,000 | **5,400; 5,200; 6,400** | 10,000 |
| Bulk load, documents/s | 71,800; 112,500; 115,300 | **130,500; 124,300; 129,400** | 160,000 |
| Durable single-document writes/s | 37,300; 36,800; 36,300 | **28,300; 31,300; 30,200** | 40,000 |
| Write until searchable on another node, p50 ms | 1.8; 1.4; 1.6 | 1.7; 1.3; 1.6 | 2 |
| Vector recall@10, lowest of the three workloads | 0.976; 0.986; 0.980 | 0.990; 0.993; 0.988 | 0.95 |
