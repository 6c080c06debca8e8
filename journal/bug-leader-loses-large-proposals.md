# A leader that receives no large packets keeps its shard (open)

**Found by** a model that tested the [fix for stalled leaders](bug-leader-without-progress.md), and wrote none of the code.

**Symptom.** Packets above 1,400 bytes are dropped to and from a shard's leader. A write of 4 KB through a healthy node then fails, in one run
for all 50 s of the fault. That node's small writes, document reads and linearizable searches fail too. The same happens if [only its link to the leader](bug-relay-misses-metadata-and-large-packets.md) has the fault.
If only the leader's outgoing packets are dropped, it is replaced in 2 s.

**Cause,** from reading the code. A leader measures a stall only while it has uncommitted entries (`multiraft/src/group/stalls.rs`), and the proposal never arrives.
It blocks the later calls on its connection. Heartbeats arrive, so the coordinator does not ask a follower to relay (`coordinator/src/leader.rs`).

**Test.** `test_write_succeeds_while_the_leader_loses_large_packets` in `tests/known_issues/test_link_faults.py`. It passes without the fault. No fix was tried.
