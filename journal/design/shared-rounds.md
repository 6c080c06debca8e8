# Shared Raft rounds

## Problem

Beside 12,000 searches/s, a write took 10 ms at the median, against a target of 4. A busy node works in [rounds](write-path.md#rounds) of 3 ms, which the timer's
resolution makes about 4. An entry waited for its leader's round and sync, and then for a follower's.

The lower bound is one sync and one round trip, about 0.5 ms, plus five tasks on the workers: the request, the leader's service, the apply, the reply and the response. Without any
round a write still took 5 to 7.5 ms, so those tasks wait about 1 ms each behind searches. Rounds explain only half of the latency.

## Design

A round begins with one frame to each peer, which has the node's new entries and the header bit `announces_round`. A peer in the second half of its own round ends that and announces too. Each node
starts its batch when all announcements are there, or after 0.5 ms, and sends its acknowledgements after the sync. That is one sync and two frames per peer, instead of one and one.

No safety property depends on it: the bit only decides when a batch starts and a frame leaves. The rules that keep it cheap:

- A round begins only if there is work, and an announcement without messages starts none. Otherwise distant nodes would keep answering each other's late announcements.
- No batch waits for a peer that has announced nothing for 50 ms. A late peer's entries get a batch of their own.
- Rounds are shared with at most four peers, from cluster version 4. In a larger cluster, most announcements would be empty frames.

A design without the bit, in which a frame with entries starts the round, was not built: a node without entries of its own would fall out of step, and its peers would wait for it.

## Measurements

An idle 32-core machine, release build, 3 nodes on 8 cores, 1M documents, 12 shards. One running cluster switched between the variants every 3 s, three times each
(`experiments/round-variants`). Two clusters ran at once, and are marked A and B. The first turn follows the load, and is cheaper in every variant.

| 12,000 searches/s | CPU µs per search | Write p50, ms | Search p50, ms |
|---|---|---|---|
| A: independent, 3 ms | 444, 503, 531 | 9.9, 11.1, 11.3 | 3.8, 4.7, 4.8 |
| A: shared, 3 ms | 436, 535, 479 | 7.1, 9.3, 7.3 | 3.8, 5.5, 4.0 |
| A: shared, 2 ms | 486, 500, 496 | 6.7, 6.7, 6.9 | 4.0, 4.2, 4.2 |
| A: shared, 1 ms | 489, 499, 546 | 5.9, 5.9, 7.3 | 4.0, 4.1, 5.1 |
| B: independent, 3 ms | 430, 500, 514 | 10.0, 11.3, 10.4 | 3.8, 4.6, 4.5 |
| B: no rounds | 528, 555, 535 | 5.0, 7.5, 5.8 | 4.1, 5.5, 4.5 |
| B: shared, 1 ms, commit notices at once | 503, 565, 529 | 5.6, 7.5, 6.7 | 4.0, 5.3, 4.7 |
| B: shared, 1 ms, a worker is woken for any waiting task | 558, 575, 557 | 4.4, 4.4, 6.2 | 2.4, 2.5, 4.1 |

| 17,000 searches/s, the limit of these cores | CPU µs per search | Write p50, ms | Search p99, ms |
|---|---|---|---|
| A: independent, 3 ms | 429, 524, 540 | 10.8, 14.8, 15.4 | 41, 272, 167 |
| A: shared, 3 ms | 452, 502, 502 | 8.4, 9.8, 10.9 | 86, 303, 165 |
| A: shared, 5 ms | 430, 410, 409 | 12.2, 8.4, 8.3 | 72, 44, 43 |
| A: shared, 5 ms, commit notices at once | 468, 417, 441 | 41.5, 8.7, 9.2 | 114, 28, 49 |
| B: independent, 3 ms | 420, 513, 551 | 10.4, 14.6, 15.2 | 31, 186, 477 |
| B: shared, 1 ms | 461, 550, 478 | 10.1, 13.1, 8.6 | 281, 234, 283 |
| B: shared, 2 ms | 442, 460, 428 | 14.4, 7.5, 7.0 | 30, 155, 90 |
| B: shared, 8 ms, commit notices at once | 451, 378, 423 | 14.5, 9.9, 10.5 | 178, 11, 17 |

At 7,000 searches/s, the write p50 was 8.2, 10.9 and 9.9 ms with independent rounds, and 3.9, 2.8 and 4.5 with shared ones of 1 ms, for 452, 486 and 542 against 504, 450 and 552 µs.

The variants ran in the order first to last, last to first, first to last. So the later rows of the second table had their second and third turns at other ages of the collection than the earlier rows,
and merges fall into single turns. The CPU figures therefore show a direction, and not its size.

## Choice

No one length is best. Below saturation, a short round costs CPU time that nothing else needs. At saturation, a long one lets more searches through, and a write is still no slower than with independent
rounds. So the length follows the load of the cores: 1 ms up to 68%, and 8 ms from 85%. In rounds above 3 ms, commit notices leave at once, because a search with a fresh token waits for them.
Where the load is unknown, as with `--cores`, and for independent rounds, the length stays 3 ms.

## What gained nothing

**`O_DIRECT` for the WAL.** A write of 4.6 kB and its sync took 25 to 29 µs of CPU time instead of 35, and 63 to 67 µs instead of 69, in the undisturbed runs of a small C program. At 1,000 syncs/s that
is 1% of a core. It was not built.

## Tests

`crates/replication/multiraft/tests/cluster/shared_rounds.rs` uses rounds of 20 ms in simulated time, and expects a mean latency below 15 ms. With sharing turned off, it is 17 ms, and 21 ms with a paused peer.
