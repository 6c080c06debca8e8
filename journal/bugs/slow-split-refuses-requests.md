# A split that takes over 5 s refuses requests at once

**Found by** a model that recorded histories under load. It wrote none of the code.

**How it showed.** With each `fsync` taking 2 s, a split returned 200 after 5 s. For 3 s more, requests with a timeout of 60 s got 503 within milliseconds.

**Cause,** from reading. The controller routes to the children after an election timeout, even while they are being derived. A node without the replica answers `NoQuorum`, at which the coordinator gives up.

**Open:** no fix has been tried yet.

**Test.** `test_request_waits_for_the_children_of_a_slow_split`, an expected failure.
