# A reindex to the current shard count does nothing after splits

**Found by** a model that reviewed the code. It wrote none of the code.

**How it showed.** A collection with the shards 2, 3 and 4 was reindexed to three shards. The request got 200, and the shards and their parents stayed.

**Cause,** from reading. The request is taken for the repetition of a finished reindex if the settings are equal. It does not compare the shard maps.

**Fix.** A request that names `shards` repeats no finished reindex if the map has split shards, because no reindex leaves such a map.

Its tester found that the Python client then took the cancellation of such a reindex for its end, because no setting changes. The client now always checks the generation.

**Tests.** `test_reindex_to_the_current_shard_count_renumbers_split_shards`, which was an expected failure.
