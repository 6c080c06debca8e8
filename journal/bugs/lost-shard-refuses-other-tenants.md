# Searches of a lost shard got the other tenants refused

**Found by** a model that tested the core of release 0.4.0 under faults, and wrote none of the code.

**How it showed.** Under `tenant` routing, 4 of 10 shards had no majority. At 400 requests/s with a timeout of 10 s, 36% of the intact shards' searches got 429 from a nearly idle node. An isolated node likewise answered 429 instead of 503.

**Cause.** A read retries such a shard until its deadline, and counted toward the node's limit of requests meanwhile.

**Fix.** Every 100 ms, a search or a get checks whether a shard that it needs lacks a live majority. It then stops counting, as an `mget` does.

**Tests.** `reads_of_a_lost_shard_get_no_request_of_another_shard_refused`, and `isolated_node_reports_no_overload_under_ordinary_load`, which was an expected failure.

**Cost.** One more timer for each read. Only the limit of connections bounds the reads that wait.

**What its tester found.** A model that wrote none of the fix found two variants, which are open.

| Variant | Cause | Test |
|---|---|---|
| With two frozen disks, 25% of the intact shards' reads got 429 | A majority counts as live by its heartbeats, also if its logs hang | None. A simulated hung log did not show it |
| With vectors of 768 dimensions, 62% did | A waiting read keeps the memory of its connection | `test_searches_of_a_lost_shard_leave_memory_for_other_connections`, an expected failure |
