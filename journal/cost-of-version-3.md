# What the fixes of format version 3 cost

Each `bug-*.md` states what its fix refuses or waits for. This is their combined cost for ordinary traffic.

`raftsearch bench --documents 300000 --duration 10 --rate 4000 --phases load,mixed,writes` ran three times on each of `b27c869` and
`4201cbe`, alternately, with three nodes and the driver on an otherwise idle machine of 32 AMD EPYC cores. The table has medians and ranges.

| | `b27c869` | `4201cbe` |
|---|---|---|
| Search p99, ms | 2.29 (2.22 to 2.48) | 2.48 (2.30 to 2.59) |
| Write p99 beside the searches, ms | 2.91 (2.86 to 3.12) | 3.07 (2.90 to 3.13) |
| Server CPU time per search of that mix, µs | 583 (567 to 605) | 607 (587 to 624) |
| Single writes/s | 28,321 (27,985 to 28,698) | 27,329 (26,564 to 27,618) |
| Loaded documents/s | 186,477 (73,643 to 194,832) | 181,537 (179,222 to 182,546) |

Single writes are 3.5% slower. The ranges of the other rows overlap, as all did at the earlier `a670c31`. No run had a wrong answer. The
slowest load was the machine's first run. Backups, mass deletions, purges, reindexes, recoveries and collections with one replica were not timed.
