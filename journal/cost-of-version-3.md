# What the fixes of format version 3 cost

Each `bug-*.md` states what its fix refuses or waits for. This is their combined cost for ordinary traffic.

`raftsearch bench --documents 300000 --duration 10 --rate 4000 --phases load,mixed,writes` ran three times on each of `b27c869` and
`c3d264f`, alternately, with three nodes and the driver on an otherwise idle machine of 32 AMD EPYC cores. The table has medians and ranges.

| | `b27c869` | `c3d264f` |
|---|---|---|
| Search p99 of the largest tenants, ms | 2.73 (2.45 to 2.75) | 2.78 (2.65 to 2.80) |
| Server CPU time per search of the mix, µs | 577 (575 to 589) | 620 (617 to 643) |
| Single writes/s | 28,210 (28,116 to 29,162) | 25,784 (25,771 to 26,638) |
| Loaded documents/s | 178,855 (72,788 to 181,007) | 176,818 (175,202 to 183,628) |

Single writes are 8.6% slower, against 3.5% at the earlier `4201cbe`, and the mix takes 7% more CPU time. No run separated the fixes' shares. The ranges of the other rows
overlap. No run had a wrong answer. The slowest load was the machine's first run. Backups, mass deletions, purges, reindexes, recoveries and collections with one replica were not timed.
