# Write deduplication

## Problem

A retried put that is applied twice can resurrect a deleted document. There are two kinds of retry: a coordinator's,
within one request, and a client's, under an `Idempotency-Key` that must be remembered for 10 minutes. Both tables are
replicated state, so they must shrink identically on every replica. The figures here are computed, not measured.

## Coordinator retries

Remembering every attempt for a fixed time costs memory in proportion to the write rate and depends on a clock. Instead
each write carries its session's lowest unsettled sequence number. Outputs below that floor are dropped and later
arrivals below it are refused, so the table holds only the writes in flight.

## When keys expire

| Option | Defect |
|---|---|
| After N entries | No bound in time, in either direction |
| The leader's wall clock, stamped on entries | One forward step expires every key |
| The same, with each step capped | Leaders with skewed clocks add the cap at every leader change |
| **The leader's monotonic clock and a random clock id** | Time between two leaders is not counted, so keys live longer, which is harmless |

Time advances only between consecutive stamps of one clock, by at most a minute per entry, and keys are kept for 15
minutes of that time.

## Where keys are stored

Clients that retry send a key with every write. At 40,000 writes/s over 12 shards, 15 minutes are 3 million keys per
shard, over 100 MB. Serializing that into every checkpoint would exceed the 32 MiB that a checkpoint may hold inline.
Records are therefore appended to 256 KiB chunks, and a full chunk is written once, as an immutable file. The lookup
table is a B-tree, because a hash table of that size would stall the shard whenever it grew.

## Within the memory budget

The records first stayed in memory, at about 90 B per key and outside the budget: 3 GB at 40,000 writes/s.

| Option | Verdict |
|---|---|
| Only count them, and refuse keyed writes past 1/32 of the limit | A node of 8 GiB would refuse from 3,300 writes/s on, and both clients send a key with every write |
| Expire keys early when memory is short | It breaks the promise of 10 minutes |
| A hash table of tags | It stalls when it grows, and takes up to 18 B per key |
| **Durable chunks leave memory; a sorted array keeps 40 bits of each key and its chunk's number** | 8 B per key. A retry reads one chunk. Tags are uniform, so a lookup starts at the interpolated position |

The array is merged after each checkpoint, off the workers. Past the share, the leader still refuses keyed writes. Keys expire by the
stamps of later writes, so refusing all of them would have stopped the expiry for good; a node that is short of this memory therefore
sends its shards an empty write every 5 s.
