# Health reports no leader for a shard behind one cut link (open)

**Found by** a model that tested the [relay of writes](bug-cut-link-to-leader-fails-writes.md), and wrote none of the code.

**Symptom.** A node without a link to a shard's leader reports `red` with `no_leader`, while writes and reads of that shard succeed through it.
The other nodes report `yellow`.

**Cause,** from reading the code. `Survey::collect` in `node/src/health.rs` asks only connected nodes, and only the leader's own report shows that a group has one.

**Test.** `test_health_is_not_red_for_a_writable_shard_behind_a_cut_link` in `tests/known_issues/test_link_faults.py`. Without the fault, health is green. No fix was tried.
