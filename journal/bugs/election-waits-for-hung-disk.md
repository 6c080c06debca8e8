# After a restart, a healthy majority waits for a hung disk

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** One node's disk hung, and the other two served. One of those restarted, and 4 of 6 shards had no leader for all 40 s tried.

**Cause,** from reading. After a restart, the rollback guard awaits the answer of every running voter, without a timeout. That answer needs the voter's disk, although its last term and index are in memory.

**Open:** no fix has been tried yet.

**Test.** `test_majority_serves_after_a_restart_beside_a_hung_disk`, an expected failure.
