# The tenant indexes at full size

**One node's hybrid search takes 0.60 times the index time of release 0.5.0. The target was a third.** One tenant of 8M documents takes 0.71 times, against a target of 0.35, and its p99 is worse.

A model measured `87ef19e8` and `ffa231ea` alternately, three times each, on quiet virtual machines with 32 AMD cores and AVX2. They had no AVX-512, so **that was not measured at this size**.
Both builds are optimized, without LTO. The older one got the current `node_benchmark`. Cells are mean µs of CPU time per search, for each run.

## One node's share

```sh
node_benchmark --directory DIRECTORY --documents 13300000 --shards 17 --collection-shards 512 --limit 9 --keyword-limit 27 \
    --writes 120000 --write-rate 24 --searches 40000 --kinds hybrid,keyword,vector --checked-searches 8000
```

The writes are those of 10 minutes. Each run of 0.5.0 had a second process of the same benchmark beside it, and the newer runs had none, which may favor them slightly.

| Search | Share of searches | 0.5.0 | With tenant indexes | Ratio of the medians |
|---|---:|---|---|---:|
| **Hybrid** | | 181, 179, 177 | 105, 110, 108 | **0.60** |
| Its p99 | | 768, 770, 746 | 435, 466, 454 | 0.59 |
| Tenants of 100 to 1,000 rows | 19% | 44, 43, 41 | 33, 35, 35 | 0.81 |
| To 10,000 | 23% | 68, 67, 69 | 49, 51, 50 | 0.73 |
| To 100,000 | 24% | 138, 136, 138 | 79, 82, 80 | 0.58 |
| To 1M | 22% | 300, 298, 291 | 165, 172, 169 | 0.57 |
| 1.37M | 10% | 544, 543, 529 | 305, 321, 315 | 0.58 |
| Keyword | | 75, 72, 71 | 37, 36, 38 | 0.51 |
| Vector | | 110, 106, 106 | 75, 74, 71 | 0.70 |

Following the writes and the further builds take 24 µs per write, which is 0.6 µs per search. The indexes take 4.5 to 4.9 µs per document to build instead of 2.4, and the
process has 1,650 instead of 1,260 bytes per document, with every block cached. That is 22 GB.

| Vector recall@10 for 30 nodes, without / with a filter | 100 rows | 1,000 | 10,000 | 100,000 | 1.37M |
|---|---|---|---|---|---|
| 0.5.0, 4,000 searches | 1.000 / 1.000 | 1.000 / 1.000 | 0.991 / 0.996 | 0.985 / 0.981 | 0.984 / 0.989 |
| With tenant indexes, 8,000 searches | 0.997 / 1.000 | 0.989 / 0.990 | 0.979 / 0.975 | 0.976 / 0.975 | 0.973 / 0.988 |

This recall is an estimate from one node, whose exact hits count with the probability that they are among the cluster's best. With 4M documents divided among 17 nodes in one process, each class had a true vector recall
of at least 0.983 and a hybrid recall of at least 0.985. Those nodes had at most 24,000 rows of a tenant.

## One tenant of 8M documents

It had 12 shards, 20,000 writes and limits of 50.

| | 0.5.0 | With tenant indexes | Ratio of the medians |
|---|---|---|---:|
| Hybrid | 3,054, 2,999, 3,219 | 1,904, 2,167, 2,194 | **0.71** |
| Its p99 | 5,611, 5,509, 5,886 | 7,131, 8,099, 7,950 | **1.42** |
| Keyword | 735, 740, 828 | 426, 490, 432 | 0.58 |
| Vector | 2,078, 2,167, 2,521 | 1,365, 1,575, 1,561 | 0.72 |
| Its p99 | 3,511, 3,622, 4,206 | 6,732, 7,579, 7,139 | **1.97** |
| Vector and hybrid recall@10 of 60 searches, the lower of filtered and unfiltered | 0.994, 0.996 | 0.986, 0.982 | |

The p99 was not profiled. Part of it is the effort by query. Part may be searches without a filter whose hits fall short of the predicted score, and that then deepen as for a hard filter.

## What stands in the way

- **A fixed cost of over 30 µs,** which is half of the target of 60. A profile of small tenants is flat: it is cache and TLB misses in the 17 segments, for the masks, the filter's columns, and each hit's vector and id.
- **The scan is bound by memory.** In a profile on a busy Zen 5 machine, it waited for its prefetched signs, and a plain loop of prefetched reads took 12 ns per line there. Only fewer blocks help.
- **The calibration has slack for a cluster.** It meets 0.97 by the estimate above, which ignores that a node's hit counts only if its score is high, and is then easier to find.
