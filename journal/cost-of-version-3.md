# What the fixes of format version 3 cost

Each `bug-*.md` states what its fix refuses or waits for. This is their combined cost for ordinary traffic.

`raftsearch bench --documents 300000 --duration 10 --rate 4000 --phases load,mixed,writes` ran three times on each of `b27c869` and
`a670c31`, alternately, with three nodes and the driver on an otherwise idle machine of 32 AMD EPYC cores. The table has medians and ranges.

| | `b27c869` | `a670c31` |
|---|---|---|
| Search p99, ms | 2.29 (2.17 to 2.33) | 2.30 (2.27 to 2.35) |
| Write p99 beside the searches, ms | 2.85 (2.78 to 2.91) | 2.86 (2.86 to 2.96) |
| Server CPU time per search of that mix, µs | 562 (560 to 565) | 566 (565 to 580) |
| Single writes/s | 29,040 (28,768 to 29,714) | 28,608 (28,356 to 29,750) |
| Loaded documents/s | 183,758 (70,548 to 216,060) | 194,920 (191,695 to 204,280) |

The ranges overlap in every row, and no run had a wrong answer. The slowest load was the machine's first run. Backups, mass deletions,
purges, reindexes and recoveries were not timed.
