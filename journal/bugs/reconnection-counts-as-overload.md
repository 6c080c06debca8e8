# A node that regained its majority answered 429

**Found by** a model that [tested floods](rule-overload.md), and wrote none of the code. The model that fixed it found the case of writes.

**How it showed.** In the simulator, two of five nodes were cut off for 2.5 s, and one of them got 1,500 requests/s. Around the reconnection, 656 searches got 429. So did 2,632 writes, from 0.8 s after the cut.

**Causes.** A read that had waited for the majority reached its deadline just after that had returned. With every node alive, the timeout counted as an overload, and lowered the node's limit of requests.
Only a node that had lost all of its peers was exempt. And writes that waited for a majority kept counting toward that limit.

**Fix.** A request that has stopped counting no longer steers admission control, except on a congested network, where live nodes can seem dead. If it reaches its deadline within 250 ms after the majority has returned, its error is `shards_unreachable`.
A single write stops counting as [a read does](lost-shard-refuses-other-tenants.md). A bulk request keeps its permit, because its other shards still do work.

**Tests.** `searches_that_time_out_after_a_reconnection_are_no_overload` and `writes_that_wait_for_a_majority_get_no_other_write_refused`.

**Cost.** One more timer for each single write, which was not measured.
