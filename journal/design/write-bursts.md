# Write bursts

## Problem

At 10 and 30 times the usual writes, 127 searches reached their deadline, most others got 429, and the lag was 1.8 s. A repetition
showed more: one node kept refusing a fifth of all searches after the burst had ended.

Three nodes with one core each and 512 shards, on idle virtual machines whose capacities differ by 1.6×, without link-time optimization.
The burst is 6 s at 10 times and 4 s at 30 times. One run per row.

| Step | Searches/s | Refused searches | Other errors | Worst one-second write p99, ms |
|---|---:|---:|---:|---:|
| Before, on a slower machine | 3,325 | 15,568 | 48 | 827 |
| Writes yield to the node's own search backlog, and the combined index has priority | 4,347 | 11,384 | 59 | 942 |
| They yield to any peer's backlog, on the same machine | 4,347 | 5,592 | 11 | 713 |
| Also [the later changes](moves-under-load.md), on another machine of the same capacity | 4,347 | 1,437, none at 10 times | 0 | 553 |

## Causes

- **Writes overtake searches** in the executor, and both shared one limit of requests in progress.
- **The combined index starved.** Its seals ran at nice 10, and with 24 memtables it stops following its shards. Searches then cost three
  times as much, which leaves the seals even less time. That is why the overload outlasted the burst. I inferred this from the code and the
  counter of combined searches, and did not trace it. From three memtables on, its builds now run at nice 5, and its maintenance, which
  holds a lock that searches need, at nice 0.

## Options for refusing writes first

| Option | Outcome |
|---|---|
| The throttle of imports | Not built. It limits concurrency, and the writes that wait for one election would hold all of it. It would also slow a write-heavy node that has idle cores |
| The coordinator's search latency as the signal | Not built. On 90 machines it is 46 ms without any overload |
| The node's own search queue | The second row. Every replica applies every write, so the faster nodes admitted what starved the slowest |
| The leader refuses | Not built. A refusal would cost a round trip, and cover only the third of the groups that the slow node leads |
| **A bit in every Raft frame** | Chosen. It costs no message, and version 1 ignores it |

A write is limited only while a search queue has been non-empty for 10 ms, and only beyond one write per two searches, which is twice the
reference ratio. It first waits for up to 400 ms, so a client that waits for its responses only slows down. After an overflow, one write waits and
the others are refused before they are parsed.

The price: a starved node that has a search backlog limits the excess writes of all of its peers.

At 30 times, refusing 29,000 writes/s takes about a third of the cores, in a flat profile of HTTP and TCP. Some searches are then refused too.
A search that was refused by one replica and then reaches its deadline is now a 429 as well, provided that all nodes of its missing shards are alive.
That changes the error, not the outcome.
