# Health and `safe_to_stop` counted a replica that stored nothing

**Found by** a model that tested the node's tools, and wrote none of the code.

**How it showed.** Each sync of node 3 took 3 s, or its volume was frozen. The health stayed green, and node 2 was safe to stop. Without node 2, every write failed.

**Cause.** Readiness came from the applied index. A follower applies committed entries without waiting for its disk, and an idle one writes nothing.

**Fix.** Before a node reports its health, it syncs a record, and sends 9 KiB on the replication lane to each node with which it votes. If the sync takes over 1.5 s, its
replicas are not ready. A link that neither delivers the frame nor moves a backlog is not live. Both use messages that release 0.4.0 knows. Only the reason that names the disk
needs version 5.

| Other idea | Result |
|---|---|
| Use the flag for a slow disk | Not built. It begins at 100 ms, so no node of a cluster on slow but working disks would ever be safe to stop. It also misses an idle disk |
| Answer a probe at the driver's next tick | Each report took up to 50 ms longer, and `shard_whose_only_replica_is_damaged_is_red` failed |

**Tests.** `voter_whose_disk_stores_nothing_in_time_does_not_count`, `idle_link_that_drops_large_frames_is_reported` and `slow_disks_that_store_writes_in_time_are_healthy`.
`follower_that_receives_no_entries_leaves_default_searches_to_the_others` now also expects `reduced_redundancy` for its hung disk.

**Cost.** A health request makes each node sync once, and takes 1.5 s beside a hung disk. A node sends at most 90 KB/s of probes, however often it is asked.

**What remains.** A node of release 0.4.0 probes nothing, so its hung disk still counts during an upgrade.
