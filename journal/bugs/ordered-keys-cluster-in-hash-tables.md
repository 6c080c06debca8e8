# A reindex of bulk-loaded documents took quadratic time

**Found by** the limits test, at seed 31001, run by a model that wrote none of the index.

**How it showed.** A reindex of 486,211 small documents from 12 shards to one had copied 381,952 after the test's 180 s. It made steady progress
at about 370 µs of CPU for each document, and a profile had 85% of that in key lookups.

**Cause.** The change feed orders the documents of one version by their key hash, and a bulk entry gives one version to up to 32,768 documents.
The key tables of memtables and segments probe linearly from the high bits of the same hash. A table that was filled from the feed thus held a narrow
range of hashes in one cluster, and each later lookup scanned the clusters of the unmerged segments. A client that copies the feed into a collection
sends the same order. This may also explain slow reindexes in [memory-budget.md](../design/memory-budget.md).

**Fix.** The hash is multiplied by an odd constant before it selects a slot: always in memtables, and from version 3 on in segments, whose
table then has another section name. The feed's order could not change, because cursors hold a position in it. The same reindex then took 26 s.

**Tests.** `keys_with_adjacent_hashes_form_no_cluster` and `keys_with_adjacent_hashes_form_no_cluster_from_version_3_on`.

**Cost.** One multiplication for each lookup, which was not timed. Segments of versions 1 and 2 keep their tables, so such a reindex stays slow at cluster version 2.

**Independent test.** A model that wrote none of the fix checked the results of 108,000 random puts and deletes across an upgrade from the second release, purges, a kill
and a reindex. All were right. It did not measure the time.
