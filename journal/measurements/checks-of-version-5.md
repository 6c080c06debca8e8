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
