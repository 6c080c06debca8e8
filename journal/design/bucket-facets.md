# Range facets and date histograms

## Decisions

| Question | Options | Choice |
|---|---|---|
| Messages | A new summary; or a bucket's number as a facet value | The number. Merging, limits, memory and the neighbors of a vector ranking are those of other facets |
| A range | The filter `$gte` and `$lt`; or one range of encoded values | One range. In a filter, two elements of a list may satisfy one bound each |
| Time zones | Offsets only; fine buckets that the coordinator joins; or IANA zones on the nodes | Zones on the nodes, compiled in, so that all agree. An offset is wrong for half of the year, and joined buckets count a list twice |

## Reading times

Columns store ordinals into a sorted dictionary that spans all tenants, so a time costs two cache misses.

| Histogram by month, 4M documents, three alternating runs on a busy machine | CPU µs per search |
|---|---|
| Sort the matches' ordinals, and bisect that list until both ends are in one interval | 2,035, 1,759, 1,737 |
| Bisect steps of ordinals, count rows by step, and read the other rows in prefetched batches | 1,169, 1,210, 1,257 |

The first design reads few values, but different ones in every search, and `perf` showed a third of the time in those misses. The steps' ends are the same for all
searches. The second design's two parts were not timed separately. It leaves about a quarter of the samples in the histogram's own code, and the ratio to
OpenSearch is among the lowest of all features. A cache of decoded times per segment would remove most of that quarter, at 8 bytes per row. It was not built.

## Two changes for other features of the same comparison

| Change | Effect |
|---|---|
| Phrases skip the positions of unselected rows together, not row by row | Synonyms with phrases: 1,120, 1,601, 1,431 → 871, 946, 1,349 µs. Reading positions fell from 43% of the samples to 14% |
| A segment caches the summed length of a tenant's rows of one language | A search with `language` no longer reads every such row's header. It was not timed against the old code |
