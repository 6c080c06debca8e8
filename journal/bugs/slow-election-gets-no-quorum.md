# A failover beside a slow disk gets `no_quorum` (open)

**Found by** a model that tested the refusal for hung logs, and wrote none of it.

**How it showed.** One of three nodes had syncs of 0.7 to 1 s, and another was killed. Up to 12 of 200 writes got `no_quorum` at once, although the election then succeeded. Release 0.4.0 held them until it had.

**Cause.** It is a cost of [the refusal for hung logs](hung-majority-holds-writes.md). That timer runs through a whole election, and a peer reports only that its disk is slow, not whether it hangs.

**Fix.** None yet. The earlier bug was worse, because it held every write until its deadline, and the clients retry this refusal. Peers could report a hung log separately.

**Tests.** `known_issue_failover_beside_a_slow_disk_refuses_no_write`, an expected failure.

**Cost.** None measured.
