# Congestion and floods

## Problem

On 36 node processes, one second of network congestion left 1% of the searches served for as long as the load lasted. With 30 of 90 nodes dead, each
other node made 141 connection attempts a second. Under ten times its capacity, a cluster served 9 to 49% of that capacity. In all three, a node
answered slowness with more work.

## The rule

Each kind of reaction pays from one `WorkBudget` per node, a token bucket that time and useful work refill. Timeouts lower the limit on requests in
progress. [The manual](../../docs/performance-failures.md#budgets) lists the budgets.

## Each change in the simulator

36 nodes get 400 requests/s. The network carries 0.3 times their frame rate for a second, and then twice that rate. A cell gives the seconds from then
until 99% of the requests succeed within 100 ms, for one seed. "Never" means not within the 10 s of the run. The variants were switches in one build.

| Variant | Queue of 15 ms, which drops | Queue of 500 ms |
|---|---:|---:|
| All changes off | Never | Never |
| Only the probe budget, and no probe of a peer that has sent anything | 6 | Never |
| Only "timeouts lower the limit" | 6 | 7 |
| Only the bound on removal inquiries | Never | Never |
| **All changes** | **4** | **2** |
| Without the probe changes | 5 | Never |
| Without "timeouts lower the limit" | 4 | 8 |
| Without the bound on removal inquiries | 4 | Never |
| Without the budgets of redials and link checks | 6 | 3 |
| Without the budget of progress samples | 5 | 3 |
| Without charging a hedge for each call that it causes | 4 | 2 |
| Without the retry budget | 4 | 2 |

The last two gain nothing at this load. They stay because they bound work that grows with the load. Idle lanes also got staggered ping intervals, because
the pings of all pairs left in one tick and delayed up to half of that second's requests. That change was not measured alone.

The simulator found a cause that the runs on processes had hidden. A replica without a leader asked every member of its group whether it had been removed.
Every node is a learner of the metadata group, and each inquiry ended the idleness of its pair. So one late metadata leader raised the Raft frames from
5,400 to 27,000 a second. An inquiry now goes to the voters and three learners, and leaves the pair idle.

With a capacity of only 1.5 times the usual rate, the long queue recovers in 7 to 8 s. The short one still lost requests after 12 s in all three seeds,
measured before the pings were staggered. The simulated nodes tick in phase and repeat no frame before 200 ms, which is harsher than Linux.

## On processes

All runs shared 8 cores of a machine with a load average of 10 to 80, so they are noisy.

| Run | Before | After |
|---|---|---|
| 36 nodes, 1.5 times the packet rate, queue of 15 ms: searches served | 1.0% | 100%, 100% |
| 60 nodes, twice the rate, queue of 500 ms: worst one-second median from 5 s on, ms (target 100) | 68, **569** | **272**, **287**, **157**, **133** |
| 30 of 90 nodes dead: connection attempts per node and second | 141 | 50, 50 |

**The 60 nodes miss their latency target here**, although every run after the change served 100.0% of the searches. They keep about 85% of the cores busy without any
fault. In the one run with a timeline, the median was 33 to 76 ms before the congestion, below 100 ms two seconds after it, and 133 ms 13 s later. The release
stayed above 100 ms for 16 s. It needs a run on more cores.

On an idle machine with 32 cores, `d94f1abb` passed that run three times: 100.0% served, with worst medians of 3, 3 and 2 ms. Release 0.3.0 took turns with it, and had 3, 3 and **778** ms.
So with spare cores, one run of the script often cannot tell the two apart.

## Floods

Six nodes share two cores. A search with its writes takes about 700 µs, and a refusal 45 to 50 µs. The profile is flat, with 39% in the kernel. Refusing nine
times the capacity therefore takes about 70% of the cores, and serving 80% would need refusals of 12 µs. The only other way is to get fewer requests. So a
refusal beyond a budget is delayed, which holds the client's connection. [Admission](admission.md) had rejected that, because a shared pool of connections then fills
up. That still holds, so the budget covers three times the capacity. **The benchmark driver drops a fifth to three fifths of its searches itself, as `not_sent`.**

Searches served, in percent of the capacity. Each row adds to the one before. The figure counts the 2.5 s in which the driver's own queue drains.

| Variant | Runs |
|---|---|
| The release | 41, 9, 49, 27 |
| Every refusal is delayed by 1 s once the budget is empty; timeouts lower the limit | 113, 110, with up to 63 client timeouts, and one search wasted by a replica's refusal for each one served |
| For 10 s after a failure, slow searches lower the limit too | 53 |
| Served requests keep paying for immediate refusals | 51 |
| Writes stay limited while reads are refused | 71, 80 |
| The limit doubles each second instead of growing with the cube of time; delays are random; the writes' minimum rate is a tenth | **104, 101, 130**; in an earlier build 156, 89 |

Within the 6 s of the flood alone, the three final runs served 89, 84 and 112%, and every other response was a 429. The last of those seconds had only 44, 41 and 88%,
probably because the driver's queue then lets mostly writes through, whose timeout is longer. A longer flood was not measured.

## Failover

The release's 578 ms after a pause fit a split vote. Two followers time out up to 50 ms apart. The first one's second pre-vote can cross the other's first, and each
then granted the other's. The existing test had their ticks in phase. With ten phases, simulated writes stalled for 395 to 819 ms. Now the higher-ranked of two
equal logs ignores a crossing pre-vote, and they stall for 395 to 421 ms.

Three alternating runs on processes. The new build also has other changes of the same day.

| | Release | After |
|---|---|---|
| Longest write after a pause, two per run, ms | **520**, 420, 494, 424, 424, 444 | 418, 428, 418, 430, 465, 446 |
| After a kill, ms | 19, 15, 20 | 18, 32, 19 |
| Searches/s on three cores, 12,000 offered | 10,795, 10,964, 9,507 | 9,590, 10,278, 10,055 |
| Writes/s | 15,884, 15,926, 19,593 | **12,303**, **13,739**, **15,286** |

To find the cause of the lower write rate, I repeated the runs with an earlier build that has the budgets but fewer of those other changes. It wrote 17,111, 16,683 and
15,028 documents/s against the release's 9,718, 18,288 and 16,138, at 157 to 172 µs each against 151 to 203. That shows no cost of the budgets, but the noise would hide 10%.

## What lost

- **Longer timeouts while the network is congested** ([patch](../../experiments/congestion-variants/README.md)). 750 ms recovered no sooner in three seeds. 2 s
  served the load 3 s sooner with the long queue at 1.5 times the rate, but a real failure would then outlast a search's deadline.
- **A tenth of the hedge burst.** No difference at twice the rate, and a busy node needs the burst when a peer pauses.

## Wrong guesses

- I expected the probe budget to be enough, since removing probes had cured the processes. With the long queue it was not.
- Timeouts first counted only if each shard had a live majority. In congestion live nodes seem dead, and a single tenant's limit stopped at 16, so almost nothing was shed.
- I expected a lower limit to raise the goodput of a flood. It ended the backlog that limits writes, and writes then took the cores.
