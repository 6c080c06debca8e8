# The simulator

## Problem

The promises must hold under crashes, partitions, pauses and bad disks. The interleavings that break a replicated system are rare: most bugs below showed in fewer than 1 of 1,000 runs. A test on real processes injects about one fault a second and cannot replay what it finds. The aim was 100,000 runs of the production code in minutes, each replayable from its seed.

## Decisions

**Our own executor behind the `Runtime` traits.** `turmoil` and `madsim` were considered and not built. Both simulate tokio's interfaces, whereas the product needs memory-mapped files, blocking pools with their own latency, a crash between two disk calls of one job, and directory entries that a power loss takes back. With five small traits between the product and the world, the whole implementation is about 1,700 lines. It picks the next ready task at random, and each poll takes one virtual microsecond, so a task that never waits cannot stop the clock.

**Disk calls are synchronous, and latency belongs to the job.** A blocking job waits for its latency and then runs at one instant. A crash at the Nth disk call marks the process as stopped and fails its later calls; unwinding was rejected because release builds abort on a panic. The price is that no other task runs between two calls of one job.

**Kill and power loss differ.** After a kill, unsynced writes stay readable, and a later power loss can still take them. Code that replays a file and trusts it without a sync fails only under this model. A power loss leaves connections silent, a kill closes them.

**A partition holds frames by default.** That is what TCP does, and frames that arrive seconds late are harder on a protocol than lost ones. Three in ten partitions lose them instead.

**A random subset of the faults per seed.** With all faults at once the cluster is mostly unavailable, and little happens. Victims are leaders half of the time, and three in ten faults wait for an election or a configuration change and strike within 3 ms of it. The gain of these biases was not measured.

**Availability is a check of its own.** "Progress once the faults stop" passes a cluster that is down during every fault. About one seed in eight therefore injects one single-node fault at a time, and requires every request to the other nodes to succeed within its default timeout. This found bugs 6 to 8, which no safety check sees.

**The checker is somebody else's.** The history goes to `raftsearch-oracle`, which the fault test on real processes also uses.

## Bugs found

Rates are failed seeds out of those run on the build that had the bug.

| # | Check, rate | Bug | Fix |
|---|---|---|---|
| 1 | `progress`, 5 of 200 | A dead node kept its vote in the metadata group if it was alone in its zone, or if the cluster had exactly five nodes | Dead nodes are no candidates while three others remain |
| 2 | `progress`, 2 of about 2,600 | A dead node was even chosen as a new metadata voter. That target was never reached, so a drain never finished | The same |
| 3 | `progress`, 2 of about 10,000 | A restored copy of a data directory waited forever for a node that had just been drained: peers forgot it only 30 s later, and the copy never asked again | Peers drop a removed node at once and report the departure |
| 4 | `progress`, 1 of 15,000 | A leader let a removed replica delete itself while the commit of the new configuration was only in memory. After a power loss the group was back in the joint configuration, whose outgoing half no longer existed: **the shard was unavailable for good** | The leader first commits an entry that was appended after the configuration took effect. Every entry stores the commit index, so a majority then knows durably |
| 5 | `progress`, 2 of 15,000 | One transient write error while a replica's directory was created marked the replica as damaged. Without a peer to repair it from, it stayed so | Errors in preparing the directory are retried |
| 6 | `availability`, 32 of 112,000 | A leader that could send but not receive kept its followers for 1.35 s | A peer that does not hear us times out like a silent one |
| 7 | `availability`, 4 of 84,000 | The adaptive failure timeout learned from outages. A second fault within 10 s then took 1 s to detect, which is a search's whole default deadline | Only repeated short stalls raise the timeout, to at most 750 ms |
| 8 | `availability`, 1 of 84,000 | After a pause just above the timeout, followers stayed attached to a leader that had stepped down and ignored its pre-votes for a second | They detach on such a pre-vote |
| 9 | `WrongRanking`, 1 of 196,000 | A bug of the checker: with an offset, it missed a document that a rounding tie between parallel vectors put inside the rank window | Fixed in the oracle |
| 10 | a test of `recovery`, under a changed schedule | A second process with a running node's id was refused, but still dialed the peers. Its connections displaced the real node's, and it was accepted during the gap | A process dials only peers that have accepted it |
| 11 | a scenario written after rereading the fix of bug 4; no seed of 196,000 | The same window on another path: the leader reported the new configuration at once, so a drained node could exit while its successor's log was stalled | The entry of bug 4 follows every configuration, and the report waits for it too |
| 12 | `progress`, 1 of 214,000 | A purge removed a file of an older checkpoint while it was being read for a snapshot. The source took the missing file for damage, which stopped a shard with one replica for good | A missing file counts as damage only if it is still leased |
| 13 | memory, every seed | The transport's handlers referred to the transport, so every killed process leaked. 400 seeds peaked at 367 MB, and at 132 MB after the fix | The I/O thread releases them |

None of the product's bugs in this table gave a wrong answer or lost an acknowledged write; bugs 4, 5, 11 and 12 made a shard unavailable until an operator acted. `tests/scenarios/membership.rs` covers those four. Bug 11 shows a limit of random faults: it needs a stall that begins within one log append, a drain and a power loss in that order, which a sweep over the stall's start finds at once.

### Bug 14: a sole founder with an empty disk founded a second cluster

Seed 134261 at 9ad2a83 has one founder and one node that joined. The founder's disk is wiped. It listens for members for 0.5 s, but the other node's greeting is inside a connection attempt that began while the host was off, and the next SYN follows a second later. The founder creates a new cluster, and the two refuse each other. Nothing on the surviving node is lost, but the founder serves an empty cluster.

If every founder is empty, no rule can tell this from a first start, so listening only makes it rarer. The options:

- The founder could count a refused lane connection that names a cluster as a member's greeting. In this seed three of them arrived in time. It does not help if those attempts back off too.
- A member could begin a new connection attempt every 200 ms. That costs up to 20 sockets per dead peer.
- **A longer delay covers the backoff.** The first guess was that this costs seconds. But an attempt lasts at most 2 s and repeats its SYN after 1 s, and the next follows within 450 ms, so 1.5 s is enough. A new cluster starts 1 s later.

`wiped_sole_founder_outwaits_the_connection_backoff_of_a_member` fails at its seed 55 with 0.5 s and passes with 1.5 s. Seeds 0 to 199,999 then had no violation. A member that cannot reach the founder at all during that time still cannot stop it.

A leak of about 0.2 MB per seed also remains after bug 13; its cycle was not looked for.

## Wrong guesses

These failures were faults of the simulator, not of the product. The author of the history checker reviewed the changes, and rejected the first version of the third.

- **Two disks lost within 12 ms.** The first belonged to a learner, which the test did not count. It was promoted because its peers had not noticed yet, and the second loss then cost the majority. Losses were then spaced by 1.5 s, until the simulator [learned to accept a stop](../bugs/checks-accept-wrong-histories.md).
- **Lost frames in the availability check.** A request whose frame vanished on an open connection waited for its deadline. TCP cannot do that, so only the safety checks lose frames.
- **A slow disk outlasted its fault,** because queued log jobs kept the latency from when they were queued. Letting the jobs overlap removed the backlog, which was weaker. Now they stay serial and take their latency when they start.
- **Partial partitions are not survivable for every request.** A coordinator that cannot reach a leader that keeps its majority does not route through a third node, so its writes and linearizable reads of that shard fail. The availability check leaves this fault out, and gives searches 5 s when a leader may be starved of CPU for 400 ms at a time.
- **Three documented behaviors looked like a lack of progress:** a drained node whose disk is rejected before it learns of its removal joins as a new node; a restored copy waits for a dead member until the operator removes it; a purge fails while a dead member may hold deleted documents. The simulated operator now acts in each case.
- **A forced recovery seemed to lose documents.** Its only survivor was a removed replica that had not deleted itself yet, and the report said how far its log reached. Convergence now also requires that removed replicas are gone, which is a check more.
- **A node that has not learned of a collection** answers `shards_unreachable` without a list of shards. That is accepted only until the node has served the collection once.

## Can the checks fail?

The system was broken on purpose in 19 ways, in a scratch clone; no switch for it exists in the repository. Each broken build ran seeds 0 to 4,999 at commit 2a56430, whose unbroken build failed 6 of 84,000 seeds (bugs 7 to 9). The last column names the first violation of the failed seeds, most frequent first.

| Breakage | Failed of 5,000 | First seed | Caught by |
|---|---|---|---|
| The WAL acknowledges without `fdatasync` (1,000 seeds at 301fe28) | 534 of 1,000 | 0 | `progress`, `exit`, `WriteOrder` |
| A follower acknowledges entries before they are durable | 147 | 6 | `progress`, `WrongRanking`, `NotAPrefix`, `digest`, `StaleRead` |
| Messages leave before the term and the vote are durable | 4 | 1458 | `panic` |
| A restart forgets the vote | **0**; with the `vote` check, 159 of 200 at 5d83cdf | | `vote` |
| An empty disk keeps the old disk's id, and votes | 544 | 4 | `progress`, `recovery`, `WriteOrder`, `digest` |
| Rollbacks are not detected | 292 | 28 | `progress` |
| A checkpoint does not sync its directory | 963 | 1 | `progress` |
| Block checksums are not verified | 3 | 2060 | `digest` |
| A replica skips the first entry of a long batch | 93 | 113 | `digest`, `WriteResult`, `NotAPrefix`, `StaleRead` |
| Hits are not validated | 2,303 | 0 | `StaleHit`, `collection` |
| One vote validates a hit | 795 | 0 | `StaleHit`, `collection` |
| Validation ignores the unapplied log | 153 | 10 | `StaleHit` |
| Tokens are ignored | 3,452 | 0 | `TokenIgnored` |
| An unreachable shard is not named | 2,647 | 0 | `ShardDropped` |
| A leader reads without ReadIndex | 393 | 7 | `StaleRead`, `StaleHit`, `StaleSearch`, `collection` |
| An unknown outcome is reported as a refusal | 3,217 | 0 | `RefusedWriteApplied`, `WriteResult` |
| A coordinator's retry is applied again | 473 | 39 | `WriteResult`, `Idempotency`, `RefusedWriteApplied` |
| A drop commits no final entry in the shards | 7 | 1028 | `collection` |
| Fusion does not break ties by id | 4,774 | 0 | `WrongRanking` |

- **A forgotten vote went unnoticed** until the simulator compared each replica's durable votes across restarts. To a client it matters only if a second candidate of the same term asks after the restart. The likely reason is that a candidate asks once per term and a restart closes the connections that its request is on.
- **Lost durability mostly shows as `progress`,** not as a wrong answer: in the one run that was read, the nodes noticed the loss and stopped serving the shard.
- **The first attempt at the first breakage was caught by no seed.** It had removed the sync after erasing a failed batch, not the sync of an append. So that error path's sync is not covered.
- **Corruption is the weakest fault.** Aiming it at segment files and at non-zero bytes raised the catches of the checksum breakage from 3 of 5,000 to 3 of 1,000.

## Runs

| Build | Seeds | Failed | Causes |
|---|---|---|---|
| Just before 82d3835 | 112,000 | 60 | bug 6 (32), and faults of the simulator (28) |
| 2a56430 | 84,000 | 6 | bugs 7 to 9 |
| db842f5 with the fix of bug 11 | 214,000 | 1 | bug 12. 5,000 of the seeds ran twice, with equal traces |
| 9ad2a83, seeds 0 to 199,999 | 200,000 | 1 | the open bug below. 2,000 of the seeds ran twice, with equal traces |

A seed costs about 0.17 s of one core for 9 s of virtual time, 41,000 steps and 700 recorded reads, writes and searches.

## An ignored sync error, in one of 200,000 seeds

Seed 70896 at 2cb67df ended without a majority. A wiped node had started while its disk failed syncs. The sync of the data
directory's parent failed, and that error was ignored, on the assumption that it meant a read-only ancestor. The node
became a voter, and the next power loss took its whole directory while another node was being replaced. Only the errors of
a read-only, unreadable or unsyncable ancestor are ignored now. The fix changes that seed's course, so a unit test guards
it, and 210,000 seeds passed afterward.
