# Timestamps, null and wide integers

## Problem

Only RFC 3339 strings were instants, and only against an RFC 3339 bound. All else compared bytewise. `$lte: "2024-03-15"`
missed that whole day, and `$lt: "now-365d"` matched every timestamp, because `2` sorts before `n`.

## Options

1. **Give every spelling the timestamp tag.** This was the first plan, and it was not built. It changes the dictionary
   order and the keys of facet counts. A new node could then not answer an old coordinator by the old rules, and a sorted
   page would merge keys of two encodings.
2. **Change no format, and parse strings in each query.** Built, and kept for segments of version 1, which an upgrade
   rewrites. It parses each distinct value or each row, whichever are fewer.
3. **Add a second column of instants.** Chosen. Version 2 is version 1 plus these columns, so both sets of rules run on
   both layouts, and the column tests check all four combinations. A query names the version of its rules.

Instructions per row of a two-sided range over 100,000 rows, from `callgrind` on the `filter_throughput` example. Wall
times varied threefold on the busy machine, so they decided nothing.

| Values | Before (wrong answers for strings) | Option 2 | Option 3 |
|---|---|---|---|
| Numbers | 4.78 | 4.78 | 4.78 |
| `2024-03-15T10:00:00Z` | 5.86 | 4.93 | 4.78 |
| `2024-03-15 10:00:00` | 5.87 | 4,773 | 4.78 |
| `2024-03-15`, 336 distinct | 4.09 | 12.2 | 3.08 |

With one date and one spaced timestamp per row, option 3 takes 104 bytes per row instead of 88, and parsing a row takes
8,200 instructions instead of 5,100. `time` parses a format description far more slowly than RFC 3339. It stays the
library, because version 1's set of timestamps is that of its RFC 3339 parser.

`status = open` first rose from 36 to 51 instructions per parsed row, and from 1,343 to 1,434 per evaluation of a column.
Checks for an interruption in every condition had looked free. They now run only for compound filters and large rows,
and the new cases are out of line, which gives 43 and 1,388. A long scan stays at 0.24 per row.

## Other decisions

- **Relative bounds** become RFC 3339 strings at the coordinator. Resolving twice changes nothing, so every page of a
  deletion has the same bound, and no replica reads a clock.
- **`$elemMatch`** filters by columns first and then parses the candidates' JSON. Element numbers in the columns would cost
  every list space. Filters with it or `$id` take their own path, so that the usual one has no new branch per row.
- **Wide integers.** `serde_json`'s `arbitrary_precision` applies to the whole build and would change how version 1
  normalizes floats. Instead, a visitor that meets a float of at least 2^63 looks up its literal in the text.
- **Merging a patch as raw JSON** kept those digits too, but failed a version 1 fixture, in which `1e30` becomes `1e+30`.
  Patches merge through the exact tree.
- **`sort` by `id`** prefers a metadata key of that name, because sorting by such a key already worked.
- **`sort` by `_score`** puts the score into the sort key, so nodes need the cluster-wide statistics, and a search of
  several nodes takes a second round. Fused scores exist only at the coordinator, so a hybrid search refuses other orders.
