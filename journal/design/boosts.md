# Boosts by recency and by filter

## Problem

A client could only re-rank a page. On 4M `helpdesk` documents with a recency boost (weight 2, half-life 30 days), re-ranking 50 hits
finds 8.0 of the right 10 for keywords (99 searches with 50 matches) and 6.4 for vectors (150 searches).

## Decisions

Only the chosen options were built. The others were rejected by the arguments given.

| Question | Options | Choice |
|---|---|---|
| Form | Add a constant; or multiply | Multiply. BM25 has no fixed scale, and a factor that is constant per document leaves the coordinator's bound for other statistics valid as it is |
| Recency | A pure decay to 0; or a decay from the weight to 1 | The latter. A pure decay leaves no lower bound of a factor, buries old exact matches, and needs a rule for documents without a time |
| Keyword pruning | Score every match; or prune with threshold ÷ the largest factor, then bound each remaining row's factor | The latter. A plain search pays one predictable branch per remaining row |
| Vectors | Re-rank the `rank_window` nearest; put a factor into the quantized scan's bounds; or repeat the plain search under shrinking masks | Repetition. Re-ranking is the client's error again, and a factor in the scan would touch the main job's kernels and the lists' calibration. After a round, only rows whose factor lifts the round's last similarity past the cutoff remain |
| Hybrid | Multiply the fused score; or fuse two boosted rankings | The latter. A factor on the fused score cannot bring in a document from outside both windows |
| Numbers as times | Ignore them; a `unit` option; or seconds below 10¹¹ and milliseconds above | The threshold. The other two turn a mistake into a boost without effect. The ranges overlap only before 1973 |

Recall@10 of the approximate vector ranking against `exact`, 150 searches: 0.991 plain, 0.995 with a filter boost, 1.000 with a recency boost.

## Tuning

The first version read the exact time of every row that passed a step's upper bound, and tested every row's factor between two vector
rounds. `perf` showed 25% of a keyword search in the dictionary's cache misses, and a third of a hybrid one in the loop over rows.

CPU µs per search, 4M documents, 3 server cores, three alternating runs. The machine was busy: the unchanged plain searches vary by a
factor of 3, so only the second row's gain is certain.

| Change | Search | Before | After |
|---|---|---|---|
| A lower and an upper bound per step of ordinals. Only the final rows read their time | Keyword, recency | 1,194, 550, 573 | 457, 454, 634 |
| Masks by whole words, and rounds of `limit` + 1 | Hybrid, filter | 2,358, 1,697, 2,613 | 1,131, 676, 671 |
| A column filter for the earliest competitive time. Rounds double only if the rows did not halve | Hybrid, recency | 3,062, 2,962, 2,494 | 1,996, 2,640, 1,545 |
| None | Keyword | 370, 214, 672 | 193, 182, 239 |
| None | Hybrid | 458, 903, 440 | 1,015, 331, 880 |

A hybrid search with a recency boost remains about five times as costly as a plain one, because it takes several rounds. Starting with
the newest rows might save some, and was not tried. Bounds per chunk were not tried either: the workload's times are unrelated to its row order.
