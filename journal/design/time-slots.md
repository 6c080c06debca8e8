# Time slots

## Problem

On 90 machines a search sent 64 frames, and latency rose with the frame rate even on a tiny corpus. Each of a zone's 30 nodes
coordinated a thirtieth of its searches, so no connection carried enough messages to fill a frame. The earlier attempts are in
[wide-fan-out.md](wide-fan-out.md).

## The design

| Part | Rule |
|---|---|
| Owner | The nodes of a zone own slots of 4 ms in turn. A search whose owner is dead, penalized or [slow](load-balancing.md) joins the next slot, so nodes that disagree about an owner open no further batch |
| Clock | A forward and its reply carry a slot clock, and the receiver advances its own to any later reading. Wall clocks agreed only within tens of milliseconds |
| Requests | The owner starts a search at once, but its calls stay in the send queues until the slot's end plus the 95th percentile of the searches' lateness, at most 8 ms. Any other message to that peer takes them along |
| Responses | A node holds the responses of a slot until it has all, for at most 4 ms. A call that waits for a token is not part of that |
| Workers | While slots arrive, waiting tasks wake another worker at once |
| Faults | The entry node searches by itself after any error but a refusal, and after a partial response. It hedges at the 99th percentile of its forwards if the budget allows, and otherwise when the owner is declared dead or half of the time is gone |
| Switch | On from 12 nodes, 2,000 searches/s in the zone and a median call of 2 ms. The rate is that of the node's own search calls, so a zone's nodes agree |

The entry node keeps the admission permit, and a lease passes cancellation on. The read protocol is unchanged: any node could
already coordinate any search.

## Method

90 virtual machines of 4 cores in 3 zones, 6 drivers, 512 shards × 3, `helpdesk` with writes at 25:6, no LTO. The machines share
hosts, differ by up to 2×, and tunnel their network through their own cores. Variants alternated in one running cluster, through
[switches](../../experiments/time-slot-variants), for 5 to 8 s each, of which the first 1 to 3 s are left out. Each figure is one such period.

## Topologies

3M documents, 25,000 searches/s, no sharing by speed, and workers as before. This series ran once.

| Design | Frames per search | CPU ms per search | p50 / p99 ms | Refused |
|---|---:|---:|---|---:|
| Direct, one frame per millisecond | 46.9 | 5.25 | 109 / 243 | 7% |
| Direct, one frame per 4 ms | 36.5 | 5.14 | 102 / 226 | 7% |
| Two levels, in rows of 6 | 36.0 | 5.42 | 120 / 309 | 7% |
| Slots of 2 ms | 19.1 | 4.51 | 75 / 155 | 0.1% |
| Slots of 3 ms | 14.7 | 4.24 | 67 / 122 | 0 |
| **Slots of 4 ms**, in the next series | 11.8, 12.6 | 4.05, 4.12 | 61 / 103, 62 / 117 | 0 |
| Slots of 5 ms | 10.7, 11.8 | 3.70, 4.13 | 63 / 111, 68 / 121 | 0 |

With 80M documents at 16,000 searches/s, on other machines, with the eager workers:

| | Frames per search | CPU ms per search | p50 / p99 ms | Served |
|---|---|---|---|---|
| Direct | 58, 63, 61, 60 | 9.2, 9.8, 9.5, 9.3 | 108 / 208, 148 / 313, 117 / 205, 108 / 193 | 14,100–15,100 |
| Slots | 23, 30, 18, 17 | 9.1, 10.1, 8.6, 8.5 | 55 / 272, 184 / 586, 53 / 93, 52 / 91 | 15,400–16,000 |
| Slots and sharing by speed | 17, 17, 17, 16 | 8.4, 8.4, 8.4, 8.3 | 50 / 88, 51 / 93, 50 / 81, 49 / 79 | All |
| The bare replay of direct calls | 62, 69, 69, 69, 69 | | 78 / 232, 31 / 108, 32 / 69, 32 / 66, 32 / 68 | All |

The first two periods of the second row fell into the start of the run and into a [network stall](#the-network-stalls).

**The target of 0.7× the replay's latency is missed:** p50 is 1.55× and p99 1.2× to 1.35×. Even the replay of slots, with no work at all,
took 25 / 52 ms. In one period a search spent 5 ms waiting for its slot, 24 ms for the slowest of 30 nodes (the median node took 10),
13 ms confirming, and 9 ms on the forward's and the client's round trips.

## Each part alone

3M documents, 25,000 searches/s, slots of 4 ms. The design itself had 12.2 to 12.4 frames and a p50 of 62 to 64 ms in this series.

| Variant | Frames per search | p50 ms | Verdict |
|---|---|---|---|
| Responses are not held | 14.0, 13.4 | 64, 63 | Holding saves 1.4 frames and costs no time |
| The owner waits at most 2 ms after the slot | 14.0, 14.8 | 62, 67 | 65% of the searches miss their slot instead of 12% |
| At most 4 ms, and late searches wait 2 ms | 13.0, 13.5 | 63, 67 | |
| Confirming calls wait 1 ms for each other | 11.3, 12.3, 11.8 | 61, 64, 62 | Within the noise; not kept |
| A late search is forwarded again (3 ms slots) | 18.1 | 69 | Its one period had a p99 of 545 ms, perhaps from a stall; not kept |
| Both other zones confirm, and the first wins (80M, 19,000/s) | 20.2 against 14.8 | 82 against 60 | The confirmation took no less time; not kept |

**Wrong guess: that frames were all that was left.** The product took 61 ms where the replay of slots took 29, on machines that were half
idle. The [executor](executor.md) adds one worker per 4 ms, and a slot is a burst of 33 searches. One period each:

| Workers | p50 / p99 ms | CPU ms per search |
|---|---|---:|
| One more per 4 ms | 69 / 124 | 4.41 |
| One more per millisecond | 60 / 111 | 4.68 |
| One more whenever a task waits | 54 / 96 | 4.79 |
| **The same, with batches of 4 tasks** and one more per 250 µs | 52 / 90 | 4.97 |

The product does the last without the shorter interval, and only while slots arrive, so a small cluster keeps its cheaper executor. With 80M
documents at 19,000 searches/s that gave 60 / 99 ms against 82 / 242, for 2% more CPU.

**Wrong guess: that a quantile bounds the hedges.** It does in the long run, but when the network stalled, 27 to 52% of a second's searches were late
together, and ran twice. A hedge now pays the budget for all of its calls.

## The switch

At 2,500 searches/s, 830 per zone, slots stayed off, and a search took 17 / 36 ms and 92 frames. At 8,000 they were on. The
thresholds follow from the frame counts, and **the rate at which both designs are equal was not measured**: the one comparison, at 6,000
searches/s, fell into a stall (46 frames against 103, at equal latency).

## Faults

80M documents, 11,000 searches/s, one run, before the hedges had a budget. The worst one-second p99 without a fault was 58 to 88 ms.

| Fault | Failed requests | Worst one-second p99, ms |
|---|---|---:|
| One node killed, as a stall ended | 0 | 155 |
| One node paused; cut off; on a slow disk; replaced | 0 | 82; 88; 74; 81 |
| A zone killed, which left the others near their limit | 3,714 refused, 3 lost connections | 541 |
| The zone restarted | 1,772 refused | 305 |

A last run had the hedge budget and the [executor's second queue](executor.md): 3M documents, 25,000 searches/s, 85 s, on a third set of machines. Its
undisturbed periods of 5 s had a p50 of 46 to 52 ms, a p99 of 78 to 129 ms, 13 to 15 frames and 4.1 to 4.6 ms of CPU per search.

| Event | Refused requests | Worst one-second p99, ms |
|---|---:|---:|
| The first second, before slots were on | 21 | 274 |
| A network stall of 3 s, in which at most 4% of the searches were hedged | 1,288 | 457 |
| One node paused | 466 | 262 |
| One node killed; restarted | 0 | 104; 157 |

**The pause cost searches.** The two busiest machines refused calls, the hedges for the paused node had probably used up the budget for retrying them, and the
failures lowered the admission limits. A search of 30 calls now retries two refusals without the budget. **That change has not run on a cluster.**

No check found a wrong answer. Half of the simulator's seeds forward every search that has 200 ms left. 1,200 seeds passed with 50,982 forwards, and 200
with an upgrade. A forward that dropped its tokens on purpose failed 12 of 100 seeds.

## The network stalls

In most runs, once and within 25 s of the load's start, all nodes retransmitted about 100 times as many TCP segments as usual, for up to 25 s.
The p99 then rose to 300–950 ms, with or without slots, and some searches failed. The bare replay met the same in its first two trials, so
the cause is outside the product. It was not found.

## Stalls at full scale

The run of `46a869b` with 400M documents failed 107 searches after a kill and 107 during a replacement, and two of its three starts from idle stalled for 10 and 35 s. Its
reports, taken apart by second and driver, showed:

| Symptom | Cause | Change |
|---|---|---|
| The kill's failures | Not the kill, and neither requests in flight nor forwards to the dead owner: they were 429s in one second, 33 s after the restart | |
| The replacement's failures | All came through the two drivers that shared one entry node, whose machine had 40 to 60% steal time from 45 s before the fault | |
| 0.8 hedges of forwards, 138 frames and 39 ms of CPU time per search in a stall | After half of its time, a forward was hedged without a budget | That hedge costs 8 credits, and a timely response earns one |
| Searches left their slots in a stall | All owners seemed slow | Any live owner will then do |
| The first second ran without slots | The switch was reviewed only once per interval | It turns on after 100 searches at a sufficient rate |
| 24% of the searches ran without slots after a zone's restart | Cold nodes get no calls, so they measured a rate of 0 | Their own clients count |
| Searches ran twice in a simulated stall, in 12 of 16 seeds | The hedges of a fetch ran out of replicas, and the search gathered again | It waits for the late sources; 0 of 16 seeds |

[The run of `c4b46f1`](../measurements/both-routings-at-full-scale.md) still stalled at its start, for as long. But it had at most 0.13 hedges of forwards, 39 frames and 15.5 ms per search, and in its worst
4 s it failed 3% of the requests instead of up to half. **So hedges made the stall worse, and are not its cause.** The retransmissions also returned when a zone restarted, when about
2,200 pairs of nodes reconnect. Both follow a sudden start of traffic on many connections. Neither a ramp nor other TCP settings were tried.

The old run's other faults, at 25,000 searches/s, had worst seconds of 142 ms (pause), 138 (partition), 127 (slow disk), 623 (zone killed) and 954 (zone restarted). Its replacement was not green
after 150 s. A snapshot's next chunk is now fetched while the last one is written, and it took 119 s. On 9 machines that change took it from 128 to 115 s, in one run each.

## Not built: a confirmation that overlaps the gather

Probing another zone's log positions once per slot would cost no more frames than the confirming calls do. But those calls also bring the
documents, so the round would remain unless every node sent its best documents with its candidates, about 60 for 10 hits. It could save at
most the 12 ms of that round.
