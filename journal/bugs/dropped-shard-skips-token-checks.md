# `resolve_tokens` accepted any token while its shard was dropped or replaced

**Found by** a model that read the code. Another reproduced it with a drop: a token beyond the end of its log resolved with a 200.

**Cause.** `check_epochs` took the answer "dropped" for an empty list of shards, and checked none. The old shards of a reindex give that answer too.

**Fix.** The error is returned, and the request is repeated on the name's current shards, as a search is.

**Test.** `test_token_beyond_the_log_does_not_resolve_when_its_shard_is_dropped`, which failed before. Without faults, all 5,732 requests during 20 reindexes succeeded.

**Cost.** A refusal first asks the metadata group once more.

**Independent test.** A model that wrote none of the fix resolved tokens during 30 reindexes with kills and pauses. None of 5,233 valid ones was refused. Of 2,603
beyond the end of their log, 25 resolved: once a reindex has replaced a token's shard, only its epoch is checked.
