# Only relevance decides the order

**Problem.** Models that wrote none of the code found six ways in which ids, empty documents, a disabled ranking or the page changed scores, totals or facets.

**Rule,** from cluster version 4. A query carries its version, so a mixed cluster scores as 0.3.0 does, to the last bit.

| Case | Fix | Rejected |
|---|---|---|
| Equal scores | They share the best of their ranks | The mean rank: no better below, and it depends on where the window cuts a tie |
| `score` fusion's last hit | Scores span 1/n to 1, for n hits | A fixed epsilon, which disappears beside a weight of 10^6 |
| Weight 0 | The ranking is not computed | |
| Documents without text | Each partition counts its empty rows, and BM25 subtracts them | |
| Prefix and fuzzy matches | The typed word earns the pattern's whole IDF, which no other term reaches | A constant score for expansions: it loses term frequency and length among them |
| Totals and facets | They cover `rank_window` neighbors, from the first window | |

A tie that the window's edge cuts still keeps the smaller ids.

**nDCG@10** with `benchmarks/relevance.py`, 0.3.0 → this rule, before the analyzer's change:

| Set | `standard` | `english` |
|---|---|---|
| Banking77 | 0.8490 → 0.8485 | 0.8561 → 0.8563 |
| SciFact | 0.6924 → 0.6924 | 0.7166 → 0.7166 |
| TweetSumm | 0.7302 → 0.7302 | 0.7499 → 0.7499 |
| XQuAD | 0.6236 → 0.6230 | 0.6249 → 0.6243 |

I had expected no fall. To find its cause, I fused each query's exact rankings offline. Banking77's ids follow its categories, so I also shuffled them, twice.

| Ranks of ties | Banking77, `standard` | Shuffled | XQuAD, `standard` | Shuffled |
|---|---|---|---|---|
| By id | 0.8516 | 0.8514, 0.8514 | 0.6286 | 0.6292, 0.6290 |
| Best | 0.8512 | 0.8512, 0.8513 | 0.6286 | 0.6292, 0.6289 |
| Mean | 0.8514 | | 0.6286 | |
| Best, and equal fused scores by vector score | 0.8514 | | 0.6262 | |

The standard error of a difference is 0.0002 for Banking77. So half of its fall is the order of its ids, and the rest is within that error. Another order of ids moves XQuAD by
up to 0.0006, but shared ranks do not explain its fall.

With analyzer version 4 too, at `657bfa36`, [four of the eight figures](../../docs/hybrid-search.md#ranking-quality) are below 0.3.0's, by up to 0.0011. The goal of no fall is missed.

**Tests.** `tests/test_ranking_rules.py`: all 10 fail on 0.3.0. The oracle follows the version.
