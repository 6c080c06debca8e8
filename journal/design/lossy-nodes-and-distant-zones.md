# Lossy nodes and distant zones

**Problem.** In a stress test, a node with 5% packet loss kept its leaderships, writes had a p99 of 211 ms, and health was green. And the hedge delay is at most 40 ms, so every call to a zone 80 ms away was late.

| Source of the facts | Verdict, by reasoning |
|---|---|
| Late heartbeats | A busy process looks the same, and TCP repairs a loss on a busy connection within a tick |
| Pings | They cost CPU time on an idle cluster, and five a second see one loss in 4 s |
| The latency of calls | A slow node would pass for a distant one, and a call that loses against its hedge gives no sample |
| **`TCP_INFO`** | Retransmissions and the minimum round trip, for one system call per active connection and second. It needs Linux, and sees only the way to a TCP proxy |

## Loss

A node counts only its own retransmissions, so loss on the way to it shows at its peers. The ends of a lossy link therefore tell each other. A node is lossy if two peers whose other links are mostly intact blame it.
It then hands its leaderships to those peers, which do not hand them back. Without the condition on the peers, congestion would make all nodes lossy.

**A wrong first design.** A lossy node at first declined leaderships, as one with a slow disk does. Seed 109 with `--reindex` then left a shard unwritable: a stalled leader resigns only for a majority of
followers that do not decline, and one of its followers was lossy. That seed also shows that a node can be named several seconds after its loss has ended.

With 5% of one node's packets dropped by nftables, three real processes named it and moved its leadership. The simulator checks each direction alone, loss everywhere, and the recovery.
The write latency afterwards was not measured. A nearly idle link has too few packets to show loss.

## Distance

A call to another zone is awaited from its sending time plus the minimum round trip. The needless hedges had one use: they reached the nearer of two zones. So a search now asks the nearest voter first.
In the simulator, zones 30, 55 and 80 ms apart cause no hedge in 180 searches, and a paused voter is still hedged.

The kernel's smoothed round trip would follow a change sooner, but includes delayed acknowledgements. An idle peer would seem distant, get no calls, and stay idle.
The cost of the minimum is that a delay added to open connections counts as a fault for up to 5 minutes.

The code is in [experiments/lossy-nodes](../../experiments/lossy-nodes). Only its [handling of loss](../bugs/lossy-node-keeps-leaderships.md) is in the product.
