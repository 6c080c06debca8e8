# `reembed_documents` exceeded a proxy's URL limit

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** Behind nginx, the first write to an empty target of 512 reindexed or 1,024 new shards was a 414.

**Cause.** Each bulk request had a feed cursor of the target in `empty_at`.

**Fix.** That parameter only removes conflicts with earlier copies, so only the lines that get such a conflict are repeated with it. A new target has none.

**Second fix.** An emptied target has such conflicts, and concurrent calls can cause them. No encoding of an index for each of 4,096 shards fits 8 KiB, and proxies limit headers too.
So with `empty_at=body`, the cursor is the first line of the body. The client sends that from cluster version 5 on, because a node of 0.4.0 would refuse it.

**Test.** `test_url_length_of_a_copy_is_independent_of_the_shard_count`, whose second case failed until the second fix. At version 4 it is still an expected failure.

**Cost.** A second request for a page with such conflicts.

**Independent test.** A model that wrote none of the fix saw the test's first case fail with a 414 from the earlier client.
