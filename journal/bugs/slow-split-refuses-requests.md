# A split that takes over 5 s refuses requests at once

**Found by** a model that recorded histories under load. It wrote none of the code.

**How it showed.** With each `fsync` taking 2 s, a split returned 200 after 5 s. For 3 s more, requests with a timeout of 60 s got 503 within milliseconds.

**Cause.** The controller routes to the children after an election timeout, even while they are being derived. A node without the replica answers `NoQuorum`, at which the coordinator gives up.

**Fix.** The timeout is gone, and the children enter the shard map as soon as the parent has committed the split. A node that lacks a child makes the caller wait while the parent has a majority.
One request of each node polls a new child, and the others wait for it, so that they do not use up the budget for retries. See [the handover](../design/split-handover.md).

**Cost.** A search with `allow_partial` leaves out a child that takes over two thirds of its timeout.

**Test.** `test_request_waits_for_the_children_of_a_slow_split`.
