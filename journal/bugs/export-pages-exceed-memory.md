# Concurrent export pages exceed the memory limit

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** 64 pages with a document of 1,000 chunks of 4,096 dimensions took 2,480 MiB at a limit of 2 GiB.

**Cause,** from reading. `export_shard` only tests the memory share before its read. The response is charged afterward, without a refusal.

**Open:** no fix has been tried yet.

**Test.** `test_concurrent_export_pages_stay_within_the_memory_limit`, an expected failure.
