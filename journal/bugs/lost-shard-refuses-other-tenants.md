# Searches of a lost shard got the other tenants refused

**Found by** a model that tested the core of release 0.4.0 under faults, and wrote none of the code.

**How it showed.** Under `tenant` routing, 4 of 10 shards had no majority. At 400 requests/s with a timeout of 10 s, 36% of the intact shards' searches got 429 from a nearly idle node. An isolated node likewise answered 429 instead of 503.

**Cause.** A read retries such a shard until its deadline, and counted toward the node's limit of requests meanwhile.

**Fix.** Every 100 ms, a search or a get checks whether a shard that it needs lacks a live majority. It then stops counting, as an `mget` does.

**Tests.** `reads_of_a_lost_shard_get_no_request_of_another_shard_refused`, and `isolated_node_reports_no_overload_under_ordinary_load`, which was an expected failure.

**Cost.** One more timer for each read. Only the limits of connections and memory bound the reads that wait.

**What its tester found.** A model that wrote none of the fix found two variants, which are fixed too.

| Variant | Cause | Fix | Test |
|---|---|---|---|
| With two frozen disks, 25% of the intact shards' reads got 429 | A majority counted as live by its heartbeats, also if its logs hung | From version 5, a [hung disk](slow-election-gets-no-quorum.md) does not count, and a replica whose election it prevents refuses reads at once | `searches_that_wait_for_a_majority_with_hung_logs_are_no_overload` fails without the first change, and `reads_of_a_shard_whose_hung_logs_prevent_an_election_are_no_overload` without the second |
| With vectors of 768 dimensions, 62% did | A waiting read keeps the memory of its connection | Once half of the memory for connections or requests is in use, such a read fails with `shards_unreachable` before its deadline | `test_searches_of_a_lost_shard_leave_memory_for_other_connections` |
