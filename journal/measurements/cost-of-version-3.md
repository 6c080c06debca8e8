# What the fixes of format version 3 cost

Each `bug-*.md` states what its fix refuses or waits for. This is their combined cost for ordinary traffic.

`raftsearch bench --documents 300000 --duration 10 --rate 4000 --phases load,mixed,writes` ran three times on each of `b27c869` and
`ab14465`, alternately, with three nodes and the driver on one virtual machine of 32 AMD EPYC cores that ran nothing else. The table has medians and ranges.

| | `b27c869` | `ab14465` |
|---|---|---|
| Search p99 of the largest tenants, ms | 2.70 (2.59 to 6.62) | 3.01 (2.77 to 19.07) |
| Server CPU time per search of the mix, µs | 606 (584 to 672) | 630 (592 to 662) |
| Single writes/s | 27,219 (21,343 to 29,356) | 25,383 (23,007 to 25,704) |
| Loaded documents/s | 91,015 (74,816 to 191,552) | 173,539 (75,833 to 205,169) |

All ranges overlap, because each commit had an outlier of unknown cause. In that of `b27c869`, requests failed. No run had a wrong answer.

The median of single writes is 6.7% lower. In a steadier measurement of the earlier `c3d264f`, it was 8.6% lower and the mix took 7% more CPU time, both with separate ranges.
At `4201cbe`, single writes were 3.5% slower. No run separated the fixes' shares. Backups, mass deletions, purges, reindexes, recoveries and collections with one replica were not timed.
