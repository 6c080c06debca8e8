# Joining nodes' handshakes timed out again and again

**Found by** a model that ran many tests with TLS at once.

**Symptom.** In four clusters on four cores, 15 nodes each joined at once. After 70 s, one of the 60 was ready.

**Cause.** Over half of the CPU time went to the P-384 arithmetic of TLS. Dials were abandoned after at most 2 s and repeated at once, while the peer still computed
the earlier ones. A node also repeated a successful greeting every 200 ms or so until its lanes were connected.

**Fix.** A dial's timeout is at least 16 times what the faster of the node's last two connections took to open, up to 20 s, which acceptors now allow too.
A failed dial of a lane, and a repeated successful greeting, are followed by a quarter of that. All 60 nodes were then ready after 31 s, with a less optimized build.

**Attempts that were dropped.** With an average, and a pause after failed greetings too, one lost SYN delayed the greeting that an emptied sole founder
waits for, and an existing test founded a second cluster. P-256 certificates more than halved the time of a join, but lower the security level.

**Test.** `handshakes_that_outlast_the_usual_timeout_complete_while_connections_open_slowly`.

**Cost and limit.** A silent client holds a handshake slot for 20 s instead of 5. Of 22 nodes that joined at once on one core, 21 were ready after 70 s; of 42, most were not.

**Independent test.** A model that did not write the fix restarted nodes with TLS at 10% packet loss and on saturated links, and joined, restarted, upgraded and rolled back nodes beside each earlier release. All connected. It did not repeat the mass joins.
