# The checks after the last fixes of format version 4

All ran once, on one shared machine of 32 cores. All testers were models. Splits were merged last, so each row says whether its build had them.
The [main job](main-job-of-version-4.md), the [90 machines](both-routings-at-full-scale.md) and the [reproductions](reproductions-of-version-4.md) have their own files, and ran without splits.

| Check | Splits | Result |
|---|---|---|
| Simulator: 500 seeds from 72000000; 200 from 73000000 with `--routing tenant --reindex`; 150 each from 74000000 with `--upgrade` and 75000000 with `--chunks` | No | No failure |
| Simulator: 150 seeds from 76000000; 200 from 77000000 with `--split`; 150 from 78000000 with `--split --routing tenant`; 100 from 79000000 with `--upgrade` | Yes | No failure |
| Simulator: seed 413 with `--split --chunks` | Yes | **Fails**, with 429 for 503. See [online splits](../design/online-splits.md) |
| `verify`: 30 faults; 25 with `--routing tenant --reindex`; 20 with `--chunks`; four upgrades from 0.3.0 | No | No violation |
| `verify --split --routing tenant`, 12 faults | Yes | No violation |
| History check by a tester who wrote none of the code: 5.5M requests and 267 faults, on 3 and 5 nodes, with both routings, chunks, and data of 11 times the memory limit | No | No lost data or wrong answer |
| History check of splits by another tester: 59,000 operations, 302 splits, 60 faults and 130 backups | Before their last fixes | No lost data or wrong answer. It found a failing export, a merge that never finished, and a forced recovery that left the children without leaders |
| That tester's scripts for those three | Yes | They pass, except with the `export` of 0.3.0. No tester has varied them |
| As a new user: `cargo install` from a git URL, the README's requests, the demo, and both clients from their packages | No | All worked |

In the first history check, the longest write stall was 112 ms after a kill, but 432 ms once, and 452 ms after a pause. The targets are 100 and 500 ms.
At a memory limit of 256 MiB, a node's peak resident memory was 414 MiB, including the mapped pages of its binary.

Not checked by a tester: splits with network partitions, full disks, limited API keys or resumed imports, and the changes that splits made to the oracle and the simulator's checks.
