# Concurrent export pages exceed the memory limit

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** 64 pages with a document of 1,000 chunks of 4,096 dimensions took 2,480 MiB at a limit of 2 GiB.

**Cause,** from reading. `export_shard` only tests the memory share before its read. The response is charged afterward, without a refusal.

**Fix.** A page's size is known only after its read, and the last page cannot be refused, because it ends its export. So `PageLimiter` admits pages before the read: their greatest
possible sizes, which follow from the collection's dimensions, together fit one share, and none starts while unsent pages exceed that share. The coordinator has one limiter, and a
replica another for the pages of its peers. A refusal is a 429 that leaves the cursor valid. Reserving the greatest size was rejected, because a backup of small documents would then get writes refused.

**Elsewhere.** 300 clients sent each other kind of read to three nodes of 2 GiB, with documents of 1,000 chunks of 4,096 dimensions. `GET`, `mget`, searches, `similar_to`, the feed and dry runs
peaked at 941 MiB or less. Scrolls, facets and patches stayed within 512 MiB with 400 chunks. Reading showed that a `GET` with a token and a page of the feed waited for a further call without a reservation. Both now have one.
Snapshots and restores were not run with such documents.

**Tests.** `test_concurrent_export_pages_stay_within_the_memory_limit`, which was an expected failure, `test_concurrent_export_pages_for_peers_stay_within_the_memory_limit` and
`large_result_waits_for_its_token_only_with_a_reservation`. With 300 clients and a limit of 512 MiB, the coordinator's peak fell from 863 to 291 MiB.

**Cost.** A node of 2 GiB reads 5 pages at once with 4,096 dimensions, and 20 with 64 (calculated). A replica whose disk hangs keeps its callers' permits until their deadline.
