# Python reported a cancelled reindex as finished after a split

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** 18 of 18 calls returned normally with the old shards.

**Cause.** It compared whole pin tokens, whose shard a split changes.

**Fix.** It compares their collection ids.

**Tests.** `test_client_reports_a_reindex_that_was_cancelled_before_a_split` in `tests/test_hit_rules.py`.

**Cost.** None measured.
