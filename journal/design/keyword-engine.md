# One scorer for all keyword searches

## Problem

Plain words used MaxScore. A total, a facet or any text option switched to a second engine, which decoded every posting and
had its own statistics, bounds and top-k selection. Asking for the total tripled the cost of a search.

## Decision

As in tantivy, matching, scoring and collecting are separate, but they exchange bit masks instead of single documents.

1. Clauses become one mask per source. Dense lists contribute their stored bitmaps, so a total decodes few postings.
2. Each scored pattern becomes one posting list. An exact term uses its stored list. A prefix, a fuzzy word or a word with
   a field is merged into a temporary list of the same format.
3. MaxScore ranks these lists under the masks.
4. Totals, facets and sorting read the masks.

Field weights need each row's positions and field table. Weighting all postings first would be exhaustive again, so the
scorer's bounds take the lowest and the highest weight, and only rows that reach the threshold are weighted.

One specialization remains: a search without options builds no mask of matches. The rows "Keyword" and "Total" differ only
by that step, which adds 34% to 44%.

## Measurements

`node_benchmark --searches 2000 --writes 20000 --kinds …`: 1M `helpdesk` documents in 12 shards. Mean CPU µs per search in
three alternated runs on a busy machine (load average near 80 on 32 cores), where equal code varies by 50%. The new binary
also has the block cache and the interruption checks. The sums of all scores were equal to six decimals for every kind.

| Kind | Two engines | One scorer |
|---|---|---|
| Hybrid | 117, 114, 173 | 99, 131, 132 |
| Keyword | 38, 32, 49 | 28, 44, 40 |
| Total | 115, 114, 171 | 38, 63, 58 |
| One facet | 140, 138, 233 | 59, 99, 94 |
| `operator: and` | 73, 65, 135 | 32, 54, 50 |
| Phrase | 78, 76, 142 | 43, 68, 63 |
| Prefix | 256, 314, 410 | 201, 305, 262 |
| Field weights | 365, 470, 556 | 191, 207, 286 |
| Fuzzy | 2,414, 1,971, 2,336 | 1,910, 1,558, 1,868 |

Temporary lists read each row's length, so prefixes were expected to get slower. They did not.
