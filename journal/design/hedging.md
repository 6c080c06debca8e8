# Replica choice and hedging

## Problem

A search waits for its slowest call, so one paused or starved node sets every search's latency. A second request to another
replica hides that node. But under overload every call is late, and second requests then take capacity that is missing.

## The design

| Step | Rule |
|---|---|
| First choice | The coordinator's own zone, from a cached cover |
| Lag | A node waits 8 ms for a token, and the shard then goes to its leader. A recovering replica is left out of the cover |
| Hedge | After twice the mean latency (6 to 40 ms), if the node is silent, the other calls have long answered, or 40 ms have passed |
| Budget | One hedge per 20 responses, with 1,000 saved. While the mean latency is above 20 ms, a hedge costs ten times as much |
| Work | A node that still answers is only busy. Hedges of its searches repeat at most 2% of the searched shards. See [moves under load](moves-under-load.md) |
| Load | A node that is silent, or three times slower than the mean, is left out for 200 ms |
| Silence | It counts from the first unanswered call, because the owner of a [time slot](time-slots.md) calls a node only once per rotation |
| Outage | A dead node or an unavailable replica is left out for 200 ms, doubling up to 3.2 s |

## Alternatives

Six nodes with 48 shards on 4 cores, 3,000 searches/s with writes and tokens, commit b251983 with a temporary switch. Three
runs on an otherwise idle machine, with the variants side by side. One node is stopped for 90 ms of every 100, another is
paused, and then 16,000 searches/s are offered.

| Variant | Worst p99, starved, ms | Worst p99, paused, ms | Hedges/s, starved | Goodput in overload |
|---|---|---|---|---|
| No hedging | 150, 194, 164 | 397, 422, 444 | 0 | 9,042, 7,022, 8,048 |
| Hedge every late call; no budget, no penalty | 24, 36, 25 | 26, 26, 24 | 1,840–1,940 | 7,234, 5,201, 5,520 |
| Budget at one price; every penalty doubles | 8, 18, 9 | 8, 10, 9 | 14–27 | 8,494, 6,246, 6,334 |
| Dearer hedges when busy; every penalty doubles | 8, 15, 12 | 8, 10, 19 | 14–58 | 7,868, 6,567, 6,558 |
| **Dearer hedges when busy; no penalty doubles** | 9, 17, 15 | 8, 10, 11 | 70–83 | 9,160, 6,842, 7,336 |

Without a fault, the worst p99 of all variants was 5 to 13 ms.

- **The penalty does more than the hedge.** It keeps 96% of the hedges from being needed.
- **The higher price halves the hedges in overload** (570–740/s against 1,360–1,690). Its effect on goodput is within the noise.
- **Wrong guess: doubling every penalty.** The searches after a penalty's end are the probes, so I expected longer penalties to
  lower the p99. They did not, and in overload they took healthy nodes out of use. The product is the last row, except that the
  penalty for an outage still doubles: a replica that recovers for minutes would otherwise cost some search a second round trip
  five times a second. That exception was not measured alone.
- **Probes apart from searches** would hide even the first search after a penalty. They were not built, because the p99 above is
  already close to that without a fault.

## Where a dead node's searches go

All coordinators of a zone used to choose the same other zone, so the dead node's four peers there each got up to 29% more work.
Half of them now choose the third zone. This follows from the counts in [placement](placement.md) and was not timed.
