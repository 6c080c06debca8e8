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

The records stay in memory, at roughly 80 B per key. Looking them up on disk is not built.
