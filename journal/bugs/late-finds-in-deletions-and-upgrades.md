# Late finds in deletions and upgrades

Both are open, and neither has an expected-failure test yet.

## Exclusions that look like field conditions

A model tester found in dry runs that `spam -note:*` and `{"$not": {"$text": "note:*"}}` select documents that have a `note`.
These and `-2fa:true` parse without a field (`textquery/src/syntax.rs`), so the probe of field names does not see them.

## A keyword score just after the version rise

`verify --seed 1 --clients 6 --shards 4 --filler-rate 256 --faults 0 --upgrade-from` 0.3.0 reported one `WrongRanking` on c6ab2d23, on a loaded machine.
An exact, linearizable search for `w38 w21` with a filter scored its hit 0.9336585941764727 instead of 0.9351237948236609.

| Second | Event |
|---|---|
| 47.331 | The cluster version has risen to 4 |
| 47.388 | Node 3 is killed |
| 47.439 to 47.830 | The search runs |

Untested guess: the search took its statistics and its hits from different views of a shard, around a retry or the switch of the format.
