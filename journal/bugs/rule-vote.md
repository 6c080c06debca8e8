# No timer overrides a running voter's log

**Problem.** After a rollback in place and 6 s of lost large packets, 20 of 21 acknowledged documents were gone, with green health. An election after a restart
[waited for every running voter](new-leader-ends-unanimity-wait.md), but only for 3 s.

**Rule.** A majority that depends on a restarted voter waits, without a timeout, for every voter that still answers a small message. It is in `group/rollback_guard.rs`
of `multiraft`, and covers both ways to a new leader: a pre-vote, and a stalled leader's resignation. Health names the awaited node.

## Options

| Option | Result |
|---|---|
| A longer timeout | It only moves the boundary |
| Store each watermark before the acknowledgement | A second sync on the path of every write. Not built |
| Only delete the timeout | Wrong in the five ways below |

| With only the timeout deleted | So |
|---|---|
| The wait began if *any* running voter had restarted. One restarted node with a bad link would stop shards whose other voters never restarted | It begins only if the granting voters are no majority without the restarted ones |
| "Running" meant that the last handshake had succeeded. That message grows by about 13 bytes per boot, so it exceeds one packet after about 100 boots, and its response waits for the disk | A ping of one byte decides |
| A voter whose heartbeats had timed out counted as stopped, although one lost large packet stalls a whole connection | The ping decides that too |
| A lagging follower stopped counting a restart as soon as it heard a leader | It must have had every committed entry since the restart |
| A running node without the replica never answers, so the wait would not end | It answers `ReplicaAbsent` |

The resignation of a leader whose followers have no space had no wait at all, so it lost such a write too. Giving it the same wait failed
`an_entry_that_full_followers_refuse_blocks_no_read_after_a_restart`: after a restart, an entry that was refused equals one that a rolled-back follower had
acknowledged. A leader now logs such a refusal (`WalRecord::RefusedTerm`), and counts no acknowledgement until it has logged the refusal's end.

## Tests

`tests/test_rollback.py` kept 1 of 21 documents with release 0.3.0, with and without TLS. `outdated_disks.rs` of `multiraft` has the variants, with faults of up to 60 s.
The simulator's rollback after a crash now also loses the larger frames of the nodes that have the write.

`a_leader_that_cannot_replicate_after_a_restart_is_replaced` required the replacement within 7 s, which is the loss itself. Its successor requires that the wait is
reported, and ends within 3 s of that node's kill, pause or power loss.

## Cost

- Writes and searches do no more work, and a failover among voters that kept running waits for nothing.
- After a restart of a needed voter, a node that answers but cannot vote or replicate stops its shards until it is repaired or stopped. So does a leader with uncommitted
  entries whose restarted followers have no space for them, if it stopped before it had logged their refusal.
- Such an election waits 1.5 s for a node that has just been paused or cut off.
- The ping, `ReplicaAbsent`, the logged refusal and the awaited nodes of other nodes' health replies need cluster version 4. Until then the last handshake decides.

## Independent check

A model that wrote none of the code rolled node 2 back in place and restarted all nodes, in 19 combinations of link faults, TLS, a held version 3 and a copy from before
the collection existed. In four, all 20 acknowledged documents were lost, although node 1 ran and had them. `tests/test_rollback.py` has these cases.

| Fault of node 1 | Cause | Fix |
|---|---|---|
| One link is cut, and the other drops large packets (two cases) | Only the candidate's own ping counted | A `PreVoteGrant` lists the voters that answer its sender. It needs version 4 |
| It can dial, but cannot be dialed. Release 0.3.0 lost nothing here | Its handshake requests no longer counted without a call back | Such a request shows for 5 s that the disk's process runs |
| With TLS, packets above 576 bytes are lost | The ping began with a TLS handshake | After 200 ms, it also sends a record of 6 bytes, which the listener answers with an alert |

A block-level clone with the settings of a stopped node looks like the second case, so such an election now waits until the clone is stopped.

From reading, and not reproduced: a replica at term 0 waits for nobody. That could matter if a disk returns to a state from before its shard was created. In all three
attempts, a watermark exposed the rollback first, and so it did in the eight runs of a fourth, which is now `replicas_that_are_created_again_do_not_outvote_a_running_voter`.
That is no chance. A majority at term 0 includes a rolled-back voter of the first election. The node that kept the write has stored that voter's later watermark in the batch with
its first entry, if either of the two led.

From version 5, [term 0 waits too](election-waits-for-hung-disk.md).

Still only from reading: a replica that is created again counts as complete, also at later terms. That could matter if its only lost state is the acknowledgement of a group's first
writes, and another voter of the first election has stored no entry.
