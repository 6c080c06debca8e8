# One faulty link still failed some requests

**Found by:** a model that tested the membership, and wrote none of the code.

**Symptom.** Through a node whose link to the metadata leader is cut, requests through an alias and a feed's first page
wait for their deadline and fail with `no_quorum`. Over a link that drops packets above 1,400 bytes, large writes to
the leaders at its other end get `outcome_unknown`, and health is green.

**Cause.** A follower relays the metadata group's read index, but not the log that the node needs to reach it. No call
is relayed while the leader answers heartbeats.

Another model found that such a link stalls a drain or a reindex. A third read that searches fail across it while both followers are cold.

**Fix.** At cluster version 3, a node whose dial fails connects through a peer that reaches the other node (`transport/src/relay.rs`). That peer copies
frames, so logs, snapshots, searches, health reports and greetings all pass. The failure detector starts this early if a silent peer answers
a third node. The direct link is probed every second, and replaces the relay. A relayed link does not count for `safe_to_stop`.
[A link that drops large packets](leader-loses-large-proposals.md) counts as cut.

**Tests.** `tests/test_link_faults.py`, `partial_partition.rs` in the simulator's scenarios, and `a_slow_relay_replaces_a_link_for_as_long_as_that_drops_large_frames`.
A shard of one replica stands in for the cold followers. Other scenarios turn relays off, so that a cut link still keeps a node outdated; two thirds of the seeds have them on.

**Cost and limits.** The relay carries the pair's traffic on its I/O thread, and calls in flight fail when the direct link returns. There is only one hop,
and none below version 3, which `tests/known_issues/test_partial_partition.py` shows.

**Independent test.** A model that did not write the fix cut links in one or both directions, dropped large packets, killed and paused the relay, and restarted, emptied, joined and readdressed nodes behind a cut link, also with TLS.
In the runs with a recorded history, none of 29,000 acknowledged appends was lost or repeated, and no read was stale. Draining the only relay is allowed, and cuts off the node behind it.
