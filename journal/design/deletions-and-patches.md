# Deletions and patches beside immutable rows

## Problem

85% of the writes delete or patch an existing row. Statistics must exclude deleted rows exactly: with 10% deleted,
uncorrected statistics reordered 25% of the prototype's results. Every entry publishes a view, and old views must not change.

## Statistics

| Option | Cost of a deletion | Cost in a search |
|---|---|---|
| Tokenize the old text and count deletions per (tenant, term) | 8 µs and 42 map entries in the prototype, to be versioned and persisted | One more lookup per term and segment |
| **Count each list's live postings during the search** | One bit and one log entry | 1–3% of the profile; a dense list is counted by its bitmap |

## Views

Copy-on-write bitmaps would clone 190 chunk pointers per publication on a full shard. Instead the bitmaps hold the latest
state, and a view holds the length of a deletion log. A reader copies the words that it needs and undoes the entries after
its view, usually none. Publishing copies three counters per segment.

## Patches

A metadata patch is a log entry beside the row, so the stored columns are stale for that row.

| Option | Finding |
|---|---|
| Rewrite the row | A full put and its later merges, for half of all writes |
| Evaluate the filter on every patched row | Estimated at 37 µs per filtered search with 7% of the rows patched |
| Keep patched rows as candidates, and test only those that reach the top | First version. Four dependent misses per test, and most candidates of a selective filter are patched rows |
| **Also keep one bitmap per bit of the patches' Bloom signatures** | Three bitmaps exclude almost all patched rows that lack the value. Bits are never cleared, so old views stay right |

After 200,000 writes, the bitmaps and per-partition deletion totals together took the mean hybrid search from 140, 124 and
147 µs to 128, 119 and 134 µs. Range filters and negations have no signature and still test each competitive patched row.
