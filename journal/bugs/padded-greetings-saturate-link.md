# Padded greetings delayed restarts on slow links

**Found by** a model that tested the [padded handshakes](leader-loses-large-proposals.md), and did not write them. That fix introduced it.

**Symptom.** Seconds until a restarted node of three is ready, under a light load:

| Each node's rate to all peers | b27c869 | All handshakes padded | Control lane padded |
|---|---|---|---|
| 2 Mbit/s | 0.1 to 0.5 | 1.0 to 1.4 | 0.2 to 0.5 |
| 512 kbit/s | 0.1 to 0.4 | 4.4 to 7.7 | 0.6 to 1.8 |
| 256 kbit/s | 0.3 to 0.7 | 18 and 27 | 2.2 to 3.6 |

**Cause.** Each lane's handshake and each greeting had 9 KiB in both directions, and a node repeats its greeting until all lanes are connected.

**Fix.** Only a probe and the control lane, which is dialed first, were padded. [A later fix](one-way-packet-loss-stalls-lanes.md) added the other lanes.

**Test.** `greetings_and_lanes_connect_promptly_at_256_kbit`.

**Cost.** A node that has accepted a relayed control lane can dial another lane over a link that drops large packets. That lane is closed when it stalls.

**Independent test.** A model that did not write the fix dropped large packets on links. In both directions, writes stalled once. In one direction [they kept stalling](one-way-packet-loss-stalls-lanes.md). It tried no slow link.
