# Final checks of version 5

All ran on one machine with 32 cores, mostly overloaded by builds and other tests. `b514f24d` precedes the last fixes. `86004e92` is the final code, and differs from `e60a40ca` by two small fixes, of tags and of the memory admission.

## Testers

Six models that wrote none of the code tested real processes. Each found new bugs, so more remain. Every find is in a bug's entry.

| Part | Build | Time | Finds | Ran without a find |
|---|---|---|---:|---|
| Histories against the promises | `b514f24d` | 1 hour | 4 | 274,000 mixed requests under faults, with 259 splits and 108 reindexes; 842,000 acknowledged writes to registers |
| Clients, imports and queries | `b514f24d` | 1 hour | 10 | 227 variants of files, 150,000 list edits, 34,000 queries, 240 rollbacks beside the TypeScript client |
| The operator's tools | `b514f24d` | 1 hour | 7 | 14 upgrades and rollbacks with 0.4.0, about 60 recoveries on slow disks, 49 races for an S3 lock |
| The fixes of the cluster | `5db18c7a` | 30 minutes | 6, of which 4 were caused by fixes | 18 recorded loads, 240 purges with a scan of the files |
| The fixes of clients and queries | `5db18c7a` | 30 minutes | 8, of which 5 were caused by fixes | 5,500 imports, 18,751 real queries, 5,600 hybrid searches |
| The promises, the fixes of those finds, and the README as a new user | `e60a40ca` | 20 minutes | 5, of which 2 were caused by fixes | See below |

The last one listed 33 promises, and checked 22 of them fully and 4 in part, in 21 recorded runs. They had 263,913 acknowledged writes, 138,591 linearizable reads and 32,723 searches with tokens, and no lost write or wrong answer.
Three writes were `overloaded` without a fault, on saturated cores. In 110 losses of a majority, none of 10,885 refused writes was applied, and [13 writes through an alias](../bugs/alias-write-waits-beside-hung-disks.md) were refused late.
On an idle cluster whose disks hang, the 2 s until the refusal count from the first write. It followed the README with a built binary instead of `cargo install`.

Leads that nobody has followed:

- `recover` may take a replica that has not opened yet for one that is neither retired nor split.
- A stale leader might verify a rolled-back follower just before the handshake that detects the rollback.
- Purges got "the replica of group N is not ready" beside reindexes and restarts, and called a running node with a full disk "down".
- An export of documents of 16 MB reached 356 MiB at a limit of 256 MiB, in one run.
- A fork during another thread's first asynchronous call of the Python client hung twice.

## Checks

| Check | Build | Result |
|---|---|---|
| Simulator, `--combine`, 5,000 seeds from 9500000 | `e60a40ca` | [One failure](../bugs/open-bugs.md#simulator-seeds-without-a-confirmed-cause), of `progress`. [Earlier runs](combined-checks.md) found a loss of edits, since fixed |
| The same, 300 seeds from 9600000 | `86004e92` | No failure |
| `verify --seed 101 --split --reindex --chunks --routing tenant` | `e60a40ca` | [No progress of a purge](../bugs/verify-starves-its-own-purge.md) |
| The same, on less busy cores | `86004e92` | No violation |
| `verify --seed 102 --split --reindex --chunks --vector-type int8`, upgrading from 0.4.0 | `e60a40ca` | No progress of a purge, likewise |
| `verify --seed 103 --split --chunks --nodes 5 --vector-type f16` | `e60a40ca` | No violation |
| `verify --seed 104 --faults 20 --split --chunks --routing tenant`, upgrading from 0.4.0 | `86004e92` | No violation |
| The finders' 401 scripts | `5db18c7a` | 395 pass. One showed [a regression](../bugs/shards-founded-on-lost-disks.md), and one the numeric `if_version`. Four stopped early |
| The same | `e60a40ca` | 398 pass. The numeric `if_version` fails, and the [two outdated ones](checks-of-version-5.md) stop early |
| `.ci/run`, beside other work | `ca8582c2` | Failed after 31 minutes: [a race of a set-up](../bugs/tests-race-with-background-work.md#later-failures-and-verdicts), and [an open race on full disks](../bugs/full-disks-prevent-election.md) |
| `.ci/run`, beside other work. It opens the directories and backups of all four releases | `97c1d8af` | Passed in 27 minutes |

[Another page](cost-of-version-5.md#after-the-last-fixes) has the cost in speed.
