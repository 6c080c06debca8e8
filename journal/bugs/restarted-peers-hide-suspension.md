# Restarted peers hid a suspension

**Found by** a model that ran known leads on real processes, and wrote none of the code.

**How it showed.** A node's clocks stopped for 17 minutes, while two keyed puts waited in its sockets. Both peers restarted just before it resumed. It applied the puts, which
reverted an edit and restored a deleted document.

**Cause.** A node learns of such a suspension from how long its peers have not heard it. A new process can report no more than its uptime.

**Fix.** From version 5 on, the handshake of a lane also has the sender's wall-clock time. A node compares a new process's time with that of the peer's earlier process, plus
its own monotonic time since. Without an earlier process, it uses its own wall clock at its start. The first lanes of a process now have reports too.

| Other idea | Result |
|---|---|
| Close the connections after any restart of a peer, unless another peer vouches | Not built. In a pair, or with a node down, each restart would reset all requests in flight |
| Peers store their last contact | Not built. An emptied peer would know nothing |
| Update a process's clock at each of its handshakes | The test failed. Probably the earlier process's handshakes waited in the backlog, and divided the suspension into parts below the limit |

**Test.** `test_request_from_before_a_suspension_that_stops_the_clocks_is_discarded`, with restarted peers.

**Cost.** A node closes its HTTP connections for 1 s without a suspension if a new or restarted peer's clock is over 2 minutes ahead of what it expects. That includes each
peer's first restart after a real suspension of this node.

**What remains.** Version 4, and peers whose wall clocks are set back by about the length of the suspension.

## What its tester found

**A clock that is ahead hid the suspension just after the upgrade.** The rise to version 5 opens no lane, so the node knew no peer's clock, and compared with its own, which was
an hour ahead. A node now requests the time of each connected process that has not reported one. It compares an unknown peer with the earliest clock that it knows. The test is
`test_node_whose_clock_is_ahead_detects_a_suspension_just_after_the_upgrade`.

**Version 4 kept this gap,** and release 0.6.0 serves no client at it. None of its messages has a restarted peer's time. Release 0.4.0
would ignore that time as padding, but sending it would change a peer message without a new version.
