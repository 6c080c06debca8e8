# Health reports no leader for a shard behind one cut link

**Found by** a model that tested the [relay of writes](cut-link-to-leader-fails-writes.md), and wrote none of the code.

**Symptom.** A node without a link to a shard's leader reports `red` with `no_leader`, while writes and reads of that shard succeed through it.
The other nodes report `yellow`.

**Cause,** from reading the code. `Survey::collect` in `node/src/health.rs` asks only connected nodes, and only the leader's own report shows that a group has one.

**Fix.** The [relay](relay-misses-metadata-and-large-packets.md) carries the leader's report. Health is yellow and names the two nodes. Its code is
`reduced_redundancy`, because earlier Rust clients refuse an unknown one.

**Test.** `test_health_is_not_red_for_a_writable_shard_behind_a_cut_link` in `tests/test_link_faults.py`.

**Limit.** Health is still red for the 1 to 2 s before the relay connects, and below cluster version 3.

**Cost.** That of the relay.

**Independent test.** A model that wrote none of the fix cut one link of three nodes in one and in both directions. Each of its ends answered red once, and all
nodes were then yellow.
