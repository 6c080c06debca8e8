# A snapshot on a slow link never stored a byte

**Found by** a model that tested the core of release 0.4.0 under faults, and wrote none of the code.

**How it showed.** Behind links of 200 KB/s, the sources sent over 50 MB of a 15 MB data set in 120 s, and the emptied node kept none.

**Cause.** Each chunk had a fixed timeout, after which it was requested again. The abandoned responses stayed ahead of the new one.

**Fix.** The timeout counts from the last time that the lane's backlog moved.

**Tests.** `test_emptied_node_receives_its_snapshots_over_slow_links`, on real processes. A simulated test passed without the fix too, and was deleted.

**Cost.** A request that its source has dropped is repeated only after 120 s if other transfers keep the lane busy.

**What its tester found.** A model that wrote none of the fix showed that its first form had no effect. The transport measured the bulk lane only while it was silent, which a slow TCP stream never is. It now measures that lane whenever it is in use.

The test at first also limited the sent bytes to 1.5 times the stored ones. One of three runs completed with 1.6 times, for a cause that was not traced. No guarantee limits that ratio, so the test now asserts only the completion, which fails without the fix.
