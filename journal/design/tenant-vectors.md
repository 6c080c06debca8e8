# The vectors of a tenant's index

## Problem

At full size, the vector ranking took 39% of all CPU time. It searched the [vector copy](vector-copy.md), which was a segment's section in
memory, with the code for segments. That had two costs:

- It scanned a fixed share of the blocks, calibrated for the hardest test queries. Most real queries need far fewer.
- Each candidate cost a random line for its record, one for its bit in the mask, and one for its byte row.

On a busy machine, a prefetched random line takes 12 ns whatever the prefetch distance, and 8 ns in runs of 64 lines. So a search costs the lines that it reads:
4.3 for a block at 64 dimensions, and 1 for a byte row.

## Design

`vector/src/tenant/` builds the lists of a segment with the same encoder, but stores the byte rows in the order of the lanes. `vector/src/search/tenant_stage/` searches them:

1. It scores the centroids. A **score model** treats each list as a normal distribution, and solves for the score that the expected number of hits reaches.
2. One pass over 4-byte block headers selects each block whose mean is within λ of its own standard deviations of that score. The build calibrates λ.
3. The scan stores one byte per lane, and the highest bound of each block.
4. Rounds of growing length refine the best lanes from their byte rows, until the bounds fall below the hits. Only lanes that reach the threshold have their row and mask read.

No search affects a later one: the stored lane mask of a frequent filter only skips lanes, and every cutoff is derived without it.

## Which blocks to scan

A study in NumPy compared rules on k-means lists of 200,000 to 300,000 rows. Each rule has one parameter. "Oracle" sets it with the real queries, for 98% of their
10 best rows. "Calibrated" sets it with the harder of two sets that the build can make: offsets of rows from their centroids, and rows. Cells are blocks per search.

| Rule | `helpdesk` | MiniLM | Power-law spectrum, other queries | Zipf clusters |
|---|---|---|---|---|
| Fixed count, oracle | 2,256 | 764 | 1,783 | 521 |
| Fixed count, calibrated: the copy's rule | 2,307 at 0.982 | 3,498 at 0.999 | 1,687 at 0.975 | 1,667 at 0.999 |
| Count × exp(−0.3 × the best priorities), calibrated | 2,132 at 0.982 | 883 at 0.996 | 1,616 at 0.977 | 675 at 0.986 |
| Down to the true third score, calibrated | 3,944 at 0.999 | 2,500 at 0.998 | 2,570 at 0.993 | 1,645 at 0.975 |
| Down to the log-sum-exp of all priorities, calibrated | 1,829 at 0.983 | 789 at 0.992 | 1,734 at 0.983 | 414 at 0.998 |
| **The score model, calibrated** | 1,576 at 0.980 | 828 at 0.993 | 1,742 at 0.984 | 425 at 0.998 |

The model's parameter carries over from the build's queries to real ones, so it needs neither real queries nor a controller that learns from traffic. The log-sum-exp
is as good on these sets, but has one temperature for all lists. On non-negative vectors of varied norms under `l2`, it took 1,014 blocks and the model 334.
A true threshold is worse than a predicted one, because one order statistic is noisy.

## What failed

| First version | Result | Change |
|---|---|---|
| A list's bias was the mean of its blocks' highest biases | λ = 32 and every block scanned, on Zipf clusters under `l2` | The mean over its rows: λ = 5.9, 1,448 of 7,027 blocks |
| A filter that keeps a distant region only raised the rank | Recall 0.89 on uniform vectors under `l2` | Such a filter also widens the margin, and passes deepen until the hits are stable: 0.98 |
| Hard filters were noticed only by the share of matches among the best lanes | Recall 0.52 on Zipf clusters under `l2`. Rows of a high norm have wide bounds, so they look like the best | The eighth hit's score is compared with the model too: 0.99 |
| A pass counted as stable after half a deviation more | Recall 0.93 on MiniLM with a region filter, where λ = 7 | Stable means 1.6 times the blocks without a change: 0.99 |
| Under `dot`, the query kept its component along the rows' common mean | Recall 0.85 where that mean dominates. All queries then have the same hits, so the calibration has one sample | That component multiplies an exact bias of each row |
| Each round searched its cutoff by counting lanes | 4 of 92 µs | Only the first round does |

A fixed count of refined rows was planned. It would need a second calibration, and fails on duplicates and on filters that are tested late. A margin needs neither, since the
rotation makes the error of the signs the same for any data.

## Result and open cases

One node's vector search takes 0.70 times as long; [the measurements](../measurements/tenant-indexes-at-full-size.md) have each size class.

`vector_bench --recall-table --tenant-index` ran with 200 queries on eight sets, before the last tuning of the margins and of `dot`. Every cell without a filter had at least 0.978, and every cell of MiniLM at least 0.989. Below 0.97 were
some cells for 30 nodes with a random filter, down to 0.949 on the power-law set and 0.887 on Zipf clusters under `dot`, and region filters on Zipf clusters under `l2`, down to 0.943. Queries
of those clusters share a few hits, so one missed row counts many times.
