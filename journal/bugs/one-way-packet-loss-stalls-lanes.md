# A link that drops large packets in one direction kept stalling

**Found by** a model that tested [the reduced padding of handshakes](padded-greetings-saturate-link.md), and did not write it.

**How it shows.** With large packets from node 3 to node 1 dropped, a lane stalled every 2.7 s in all five runs, and writes through node 3 took up to 2.4 s.
A build from before that change stalled once, and so did a link with the fault in both directions.

**Cause.** By reading: node 3 installs the control lane although its padded answer is lost. It then dials the other lanes directly, with handshakes that are small enough to pass.

**Fix.** The handshake of every lane is padded. Greetings stay small.

**Test.** `test_lanes_stop_stalling_on_a_link_that_drops_large_packets_in_one_direction` in `tests/test_link_faults.py`.

**Cost.** 9 KiB in each direction for each further lane. `greetings_and_lanes_connect_promptly_at_256_kbit` passes unchanged.

**Independent test.** A model that wrote none of the fix dropped the large packets of one direction of one link. In two clusters, three searches with a timeout
of 1 s failed before the lane closed. From 7 s on, no request took over 0.12 s.
