# Checks after the first fixes of version 5

All ran on one machine with 32 cores, beside builds and other tests.

| Check | Commit | Result |
|---|---|---|
| Simulator, 120 new seeds each: `--split` with `--reindex --chunks --routing tenant`, `--reindex --upgrade --chunks`, `--upgrade --routing tenant`, `--reindex`, and `--chunks` | `eca10093` | No failure in 600 |
| The first three combinations, 100 further seeds each | `119370d9` | No failure in 300 |
| `verify --faults 25` with `--split --chunks --routing tenant`, and with `--reindex --chunks`, on a development build | The same | No violation |
| The finders' 89 scripts for lost data, wrong answers and refusals | `eca10093` | 85 pass |

Two of those scripts show open bugs: [a numeric `if_version`](../bugs/numeric-if-version-after-rollback.md) and [a starting node](../bugs/starting-node-holds-requests.md).
The other two stop before their verdict: one [expects version 4](../bugs/drained-node-ranks-by-previous-version.md), and one [lacks a header](../bugs/import-rejects-many-chunk-vectors.md).

Three seeds of earlier commits [failed](../bugs/open-bugs.md#simulator-seeds-without-a-confirmed-cause). [Another page](cost-of-version-5.md) has the cost in speed.

## Testers of the fixes of memory, placement, long operations, elections and full disks

Four models that wrote none of these fixes tried them on real processes. None found a lost acknowledged write. Each find is in its bug's entry.

| Fixes | Ran without a find | Regressions that they found |
|---|---|---|
| Deletions' scans, feed cursors, memory | 186 checks of cached verdicts, 379 of feed cursors, 264 of searches on nodes with different limits | A restart under an unchanged limit of open files, since fixed |
| Moves, revocations, shared files, restores | About 50 runs with dead or full learners, 63 missed splits, 123 backups beside merges | None |
| Withdrawals, elections, state files | 111 rounds, of which 38 reached a withdrawal; two histories of 28,500 requests | Backups on tight disks, and a longer limit for hung logs. Both fixes were undone |
| Reindexes, purges, list edits, paced splits | Five histories of 103,000 requests; 14,000 list edits and 2,850 searches equal to those of 0.4.0; 172 merges | Refused `add` lines that stalled a shard, since fixed |

[Later testers](final-checks-of-version-5.md) tried the fixes of their finds, and [another model](review-of-changed-tests.md) checked the changed tests.

| Check after these fixes | Commit | Result |
|---|---|---|
| `.ci/run` in a fresh clone, beside other work | `0a9beb51` | Failed: a scenario's scheduled crash hit its final search |
| `.ci/run` in a fresh clone, with the earlier releases already built | `95c1c372` | Passed in 24 minutes |
| Simulator, `--combine`, 500 seeds from 83000000 | `95c1c372` | No failure |
| `verify --split --reindex --chunks --rounds 1`, release build | `d67047af` | No violation |
| The finders' 401 scripts, release build | `d67047af` | 395 pass. The numeric `if_version` fails. Five stop early: three lack a program, and two are the outdated ones above |
