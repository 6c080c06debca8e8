# A node that lost packets kept its leaderships, with green health

**Found by** a model that measured a cluster under stress.

**How it showed.** One node lost 5% of its packets. It kept leading its shards, writes had a p99 of 211 ms, and the health was green.

**Cause.** TCP repairs each loss, so no timeout of the failure detector or of the lanes was reached.

**Fix.** The first half of [an earlier experiment](../design/lossy-nodes-and-distant-zones.md#loss), which has the options. Nodes read their connections' retransmissions from the kernel, and tell each other of lossy links.
A node that two peers with otherwise intact links blame hands its leaderships to them, and the health names it under `reduced_redundancy`. A new health code would break clients that know only the existing ones.

**Tests.** `test_node_that_loses_packets_hands_over_its_leadership_and_is_named` on real TCP. `lossy_node_hands_over_its_leaderships_and_is_named_until_it_recovers` covers each direction alone, loss everywhere, and the recovery.

**Cost.** One system call per active connection and second, and one use of `unsafe`. It needs cluster version 5. The write latency after the handover was not measured.

**Limits.** Loss on a single link, on all links, or in a cluster of two nodes names no node.
