# After a restart, a healthy majority waits for a faulty link

**Found by** a model that ran earlier leads on real nodes, and one that recorded histories under load. Neither wrote any of the code.

**How it showed.** One node's links dropped packets above 1,400 bytes. After a restart of another node, or of all, no shard accepted a write for the 20 to 40 s tried.

**Cause.** The election [awaits every running voter](election-waits-for-hung-disk.md). Small packets show that the faulty node runs, but its answer does not arrive.

**Fix and cost.** The faulty node [reports the end of its log in one packet](election-waits-for-hung-disk.md).

**Tests.** `test_majority_serves_after_a_restart_beside_links_that_drop_large_packets` and `restarted_voters_do_not_wait_for_an_older_log_behind_links_that_drop_large_frames`.
