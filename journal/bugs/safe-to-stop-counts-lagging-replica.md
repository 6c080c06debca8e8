# `safe_to_stop` counted a lagging replica, and one that was being removed

**Found by** a model that tested the fixes of the health report, and wrote none of the code.

**How it showed.**

- One node was far behind on a link of 1 Mbit/s. Health was green, and another node was safe to stop. After its stop, writes failed for 20 s.
- `replicas` was lowered to 2, and raised to 3 again 0.8 s later. A node was safe to stop, and two shards had no leader after its stop.

**Causes.** A replica counted as ready once it had caught up after its start, and a link passes its probe while its backlog moves. Of a lower `replicas`, only the setting was checked, not the removals that it had begun.

**Fix.** A replica that lacks entries which were committed 3 s ago is not ready in a health report. A shard counts as losing its redundancy while its setting, its planned voters or its leader's target have fewer than three.
The test then showed a removal that was planned before the raise and committed after it. From cluster version 5, the metadata ignores such a removal.

**Tests.** `follower_far_behind_on_a_slow_link_does_not_count` and `node_is_not_safe_to_stop_during_the_removals_of_an_undone_lower_replica_count`.

**Cost.** Health is yellow while a load keeps a follower over 3 s behind.
