# Links open on demand, and idle groups are dormant

**Problem.** Every pair of nodes had four connections, every node sent its metadata hash to every other, and two nodes with a shared group exchanged 20 frames a second.
A stress test by a model measured 742 descriptors and 831 messages/s per idle node on 180 nodes.

## Decisions

| Question | Chosen | Alternatives, not built |
|---|---|---|
| Who knows whether an unconnected node lives? | The five metadata voters stay connected to all, and report their live peers | Gossip needs several rounds, which exceeds the 500 ms of a failover. A metadata entry needs a majority. Trying each node makes every first request to a dead one wait |
| What if no voter is reachable? | The node connects to all peers, 40 a second, which is the old behavior | Trusting the last report for good would never find a node that has returned |
| How does a link close? | Both ends agree first, and new calls wait meanwhile | A plain idle timeout loses the call that crosses it, and looks like a crash |
| Rollback detection | Unchanged: one handshake per pair and process | Handshakes on demand would let an old disk vote although a reachable peer knows better |
| Small clusters | Keep all links up to 16 nodes | Nothing to gain, and first requests would wait |

## What assumed a full mesh

| Mechanism | Now |
|---|---|
| Suspensions that stop the clocks | A link without an earlier frame opens only after a round trip on an older link. No test covers this yet |
| A second process with a node's id | An unconnected peer keeps its id until a handshake at its address fails. The first peer that has chosen a copy makes the original greet all others. No test aims at either |
| Epochs at a start | Handshakes state the metadata index. A start asks the two newest peers, and eight of those that are starting too. Before, it asked all, so a restart of the whole cluster now relies on a sample |
| Forced recovery, last copies | They open all links first |
| Key leases | The background renewal collects votes only when half of the lease has passed |
| Synonyms, health, the coordinator | Unchanged, because `is_node_alive` and calls still work for every member |
| Relays | The relay opens its own link. A late first attempt is hedged |
| Replacement of dead nodes | The metadata leader is a voter, so it still hears every node |
| Emptied founders | Every node keeps its link to the first founder |

## What failed

- **300 founders never finished.** Each greeted 299 peers at once with a timeout of 500 ms. After 50 s, 65 had passed the handshakes. With eight at a time, and founders that first greet only the proposer, all were ready in 10.7 s.
- **A returning zone did not become green within 50 s on 300 nodes,** and searches failed. The metadata voters kept timing out. Each election made all nodes register again and fetch a peer's metadata, and every node applies each registration. They now wait 3 s.
- **Fewer links saved no CPU time.** I had expected that. On 30 nodes with 410 shards, descriptors fell from 142 to 78, messages/s from 203 to 180, and CPU only from 1.74% to 1.72% (one run each). The frames between nodes with shared groups were the cost.
- **Dormancy deposed a leader with repeated stalls,** because a frame every 200 ms leaves less of the timeout. A late tick now ends dormancy.

## Measurements

`benchmarks/control_plane.py`, one run each, without LTO, on a machine whose 32 cores other jobs overloaded. Each node has 41 replicas. Cells are the median idle node, with the maximum in parentheses.

| Build | Nodes | Founding, s | CPU, % | Messages/s | Descriptors | Failed requests while a zone dies and returns |
|---|---:|---:|---:|---:|---:|---|
| Before | 30 | 2.5 | 1.74 (3.1) | 203 (585) | 142 (143) | 0 of 384 |
| Links on demand | 30 | 2.4 | 1.72 (3.2) | 180 (590) | 78 (143) | 0 of 228 |
| And dormancy | 60 | 3.6 | 1.42 (3.1) | 56 (349) | 82 (262) | 0 of 240 |
| All changes | 300 | 11.7 | 1.27 (9.7) | 55 (1,659) | 86 (1,222) | 2 of 615 |

On 300 nodes, the 4,096 shards took another 7.5 s, and the zone's return 10.2 s. Both failures were searches for which one node missed the deadline. The goals of 1% and of no failed request are missed.

Extrapolated to 1,000 nodes, the median node costs the same. A metadata voter has 4,000 descriptors, and the busiest node uses a third of a core. A start needs 999 handshakes.

## Open

- **A guarantee is weaker, so this must not be released yet.** A model that wrote none of the code cut a shard's three nodes from the metadata voters that a coordinator hears. The coordinator then treats them as dead and never dials them,
  although its own links work. I had assumed that the voters' relays would cover that. A node must itself try the peers that no voter reports, within a budget.
- When the key leases open all links at once, live nodes were reported as down for 2 s.
- A move still rebuilds all routes of its collection.
- Not measured: 90 nodes, a node with 512 groups, the messages per metadata change, and failover on processes. In the simulator, writes resume within 100 ms of a kill and 500 ms of a pause.
- `--sparse` failed 3 of the seeds 0 to 399 before dormancy existed. Seeds 169 and 307 had an error that named no shards, as a seed without `--sparse` had. Seed 299 found no leader behind a link that drops large frames.
  A failed link now stays failed for the idle timeout. The seeds 290 to 369 pass since, but their sampling has changed, so that does not confirm the fix.
- **A cut makes healthy nodes declare a suspension and close their client connections.** The same model found it. By its reading, only one end of a failed link calls `forget_contact`, and `create_report` then states that process's uptime,
  which the other end takes for missed time. A forgotten contact must report 0.

## A rollback that only the full mesh detects

The same model found a fourth bug on 20 idle nodes. A shard's third replica was stopped, its second one returned to a copy from before a write, and its leader and the five metadata voters were killed.
Twelve other nodes kept running, but none had a link to the second replica, so none knew its watermark. The acknowledged write then read as absent. With 16 nodes, that replica was quarantined.
Watermarks need witnesses beyond the linked peers. The code is in [experiments/links-on-demand](../../experiments/links-on-demand), not in the product.
