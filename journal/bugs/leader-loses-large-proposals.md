# A leader that receives no large packets keeps its shard

**Found by** a model that tested the [fix for stalled leaders](leader-without-progress.md), and wrote none of the code.

**Symptom.** Packets above 1,400 bytes are dropped to and from a shard's leader. A write of 4 KB through a healthy node then fails, in one run
for all 50 s of the fault. That node's small writes, document reads and linearizable searches fail too. The same happens if [only its link to the leader](relay-misses-metadata-and-large-packets.md) has the fault.
If only the leader's outgoing packets are dropped, it is replaced in 2 s.

**Cause,** from reading the code. A leader measures a stall only while it has uncommitted entries (`multiraft/src/group/stalls.rs`), and the proposal never arrives.
It blocks the later calls on its connection. Heartbeats arrive, so the coordinator does not ask a follower to relay (`coordinator/src/leader.rs`).

**Fix.** A node closes its connections to a peer when [a lane's backlog](leaders-resign-on-slow-links.md) has not moved for nine samples. The control lane's handshake is padded
to 9 KiB, which every release ignores, so the two cannot reconnect over that link. The fault is then an ordinary partition: a third node
[relays](relay-misses-metadata-and-large-packets.md), or the others elect a leader. The relay's own check of the peer is padded too, so it finds its own faulty link at once.

`TCP_USER_TIMEOUT` would be less code, but it cannot see past a proxy.

**Test.** `test_write_succeeds_while_the_leader_loses_large_packets` in `tests/test_link_faults.py`.

**Cost.** Such a link no longer carries small messages either, so a cluster with the fault on all links does not connect. A connection that TCP cannot
advance for 2 s is replaced, and its calls are repeated.

**Independent test.** A model that wrote none of the fix dropped a leader's large incoming packets, and those of both directions, under writes of 4 KB. No write
or read failed, and the longest took 3 s. One search reached its timeout of 1 s.
