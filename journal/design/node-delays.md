# Choosing nodes by their delays

## Problem

Three mechanisms avoided slow nodes: a penalty of 200 ms for a silent node, another for one that was three times slower than the mean, and two
[ramps](load-balancing.md) by latency. Each slot owner discovered a stall by itself, with a slot only every 120 ms, and again after each penalty.
None compared a node with itself. So at full size, two slow entry nodes made every refusal of the steady state, while 263 cores were idle.

## The design

A node's *delay* is the latency of a batch without the time that its calls spent on the node, plus the queue delay that the reply reports. So it
does not depend on the cost of the searches, nor on one tenant's own queue. The *usual delay* is the mean over all batches.

| Part | Rule |
|---|---|
| Busy | From 1.5 times the usual delay plus 2 ms, a node gets no slots and no requests for votes while another can take them |
| Slow | From twice the usual delay plus 10 ms, or after a silence or a lost call, its searches go to other replicas. That holds for at most 2 nodes of a search, or an eighth of them |
| Recovery | A coordinator that avoids a node measures it with an empty call, one at a time and at most every 10 ms. No search serves as the probe |
| Sharing | A forward and its reply list the nodes that are or were slow, with the slot clock of each observation. The latest one wins. A node that finds over a sixth of its peers slow lists none |
| Slow entry node | It forwards whole searches to three peers, of which it has measured that they are far ahead of it, and chooses others every 100 ms |

Replicas that are dead or unavailable keep their doubling penalty, because only a search shows that those serve again.

## Options

| Option | Assessment |
|---|---|
| The reported queue alone | A paused node, or one whose host takes its CPU time, has its backlog in the sockets, and reports nothing |
| The least delay for every shard set | A diverted call becomes about four, and diversion from 1.4 times the median once fed itself. So the margin and the cap stay |
| The table in the batches | An owner learns of a stall after it has sent them, and the next owners hear from it only as searched nodes, after their own send. Forwards reach an owner just before its slot |
| Ages instead of clock readings | The time in transit would not count, so a circulating observation would seem newer than its correction |

## Bounding the frames

| Source of frames | Before | Now |
|---|---|---|
| The start of a load | Slots needed 2,000 searches/s in a review, and a median call of 2 ms | A token bucket of 1,000 calls/s, examined at each search. An excess counts for up to a second, so a stall does not end the slots |
| A search that misses its slot | A round of its own after 4 ms, so up to 250 per second on every owner | It goes to the current slot's owner, once. An owner sends at most two late rounds per rotation |
| A late forward | The entry node searched by itself, with two frames per node | It goes to the current slot's owner |
| A late batch | Hedges for 5% of the calls | Hedges for 5% of the batches |

The price is that a zone of 12 nodes on a fast network now also waits for slots, from 1,000 searches/s on.

## What failed

- **A hedge that wins hid its node.** It cancelled the late batch before that showed a delay or a silence. A hedge now starts a measurement.
- **Passing on every late search** failed searches when all links took 85 ms, because it added two hops. Only a search that is at most 16 ms late is passed on.
- **A sudden start still fails searches** (open). In the simulator, a zone of 12 nodes gets 8,000 searches/s at once, on a network that drops what exceeds 60,000 frames/s
  and a queue of 5 ms. With a burst of 32 calls, 3,197 of 12,000 searches failed. With 16 and the two changes above, 665 did. The frames stayed at about 4 per search, so nothing multiplies
  them. Probably the first searches, which each node sends directly, overflow the queue, and the retransmissions then collide. To forward every wide search, and to let a quiet
  owner send at once, would remove that burst for one more round trip when idle. `known_issue_sudden_start_on_a_network_that_drops_frames_fails_no_search` is the test. Release 0.5.0 was not run in it.
- **A slow survivor of a zone's loss still refuses searches** (open). With the admission of release 0.5.0, passing searches on took its failures in the simulator from 4,350 of 6,000 to none. With the fair
  queue, 4,858 to 4,989 fail in four seeds. From the code: once that queue has a backlog, a new request needs a worker's slot before it reaches the coordinator, and on the slow node those slots
  limit the rate, so the backlog stays. To admit such searches without a slot [left 1,876 to 3,153 failures](../../experiments/admission-of-forwarded-searches). Probably the node then stops
  passing searches on too early: it measures its peers through its own slow tasks, and a measurement of itself that times out counts as only 20 ms.

None of this has run on separate machines.
