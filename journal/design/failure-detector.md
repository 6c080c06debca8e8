# Heartbeats and the failure detector

## Problem

Writes must resume within 100 ms after a kill and 500 ms after a silent pause, without spurious elections on a saturated
machine, and 512 idle groups may cost a node 2% of a core. The systems in the research use election timeouts of 1.5 to
10 s.

## Heartbeats

| Option | Idle cost of 512 groups | Outcome |
|---|---|---|
| Connections and heartbeats per group | Measured with 17 groups: 4.8–6.0% per node, against 0.5–0.6% when shared ([write path](write-path.md)) | 10× the cost at the reference size |
| Library ticks at 100 ms, in memory, no network (prototype) | 2.2–2.5% of a core for three nodes | Too slow for 500 ms |
| Node heartbeats only | Constant | Rejected. A follower stays attached to a former leader whose node is alive (<https://github.com/cockroachdb/cockroach/issues/315>), and every lost wake-up message needs a repair protocol |
| One frame per peer that lists every group, each 50 ms | 3.4% per node | The first version |
| The same, but an idle group is listed in every fifth frame | 1.7% per node; 1.0% with 12 groups | Chosen |

Both figures come from `cargo run --release -p raftsearch-multiraft --example benchmark -- --groups 512`, once each, on a
VM with a load average above 50. On a quiet machine the chosen design takes 0.65, 0.75 and 0.82% in three runs. I had estimated 0.3% for the first version from instruction counts. That left out that
each tick finds its data out of the cache, and that 20 wake-ups a second with their frames cost nearly 1% on this VM.

A whole server with 512 idle shards takes 1.5% of a core, with one scrape of its metrics each second.

Listing groups keeps the protocol stateless: any lost message is repaired by the next listing. Failover does not wait for
a listing, because the silence of a whole node is detected per peer. The cost is still linear in the number of groups,
about 0.05% of a quiet core per 100.

## Peers that share no group

| Interval of their frames | Outcome |
|---|---|
| 150 ms | 90 nodes without a collection used 4.4% of a core each |
| 500 ms | 90 nodes with 512 shards: 395 frames/s and 3.4% of a core each. 300 nodes with 4,096 shards: 6.6% |
| 1.25 s, in turns, with probes; pings on unused lanes each 15 s instead of 5 | 90 nodes: 255 frames/s and 2.5%, on the same busy machine. Chosen |

The 500 ms interval also hid a miss. A coordinator that shares no group with a paused leader noticed the pause only after
the interval and the timeout, up to 850 ms. On 6 nodes nearly all peers share groups, so no scenario showed it. A call that
waits for 20 ms now makes the detector probe its node in every tick, and the interval no longer matters for failover.

On an idle machine a node of the 90 then takes 2.0 to 2.1% of a core. The longer interval had a cost that I missed. Turns
were counted in ticks, so a resumed node got its leaderships back before distant coordinators heard it again, and their writes
waited for up to 717 ms. Turns now follow the clock, so missed ones are made up at once.

Of the remaining 255 frames, about 180 go to the 8 peers with shared groups and to the metadata leader. Those could idle
and be probed as well, but an idle group would then elect only when a write arrives. That was not built.

## Timeouts

Timeouts count the node's own ticks, and missed ticks are not made up. A paused node therefore suspects nobody when it
resumes.

| Version | Problem |
|---|---|
| A fixed 350 ms | 6 spurious timeouts during one bulk load on three saturated 2-core machines. A leader that could send but not receive kept its followers for 1.35 s |
| Frames say "I hear nothing from you"; the timeout is twice the peer's longest delay of the last 10 s, up to 1 s | 5 of 84,000 simulator seeds failed a search: a second fault soon after a first was detected only at the search's own 1 s deadline |
| The same, up to 750 ms; a longer silence counts as an outage, not as a delay | One short pause still made the next failover miss 500 ms |
| The same, from the fourth-longest delay | Chosen. A saturated node stalls often, and separate faults do not |

For the one-way partition, the obvious fix is a leader that resigns after 350 ms without answers. But then a short stall
of its followers causes an election. With the flag, the follower decides, and a follower that was only stalled sees the
flag cleared by the next frame.

During a bulk load, 20 s of saturating writes and the merges between them, on 6 cores of a machine with a load average
above 100, three nodes had three one-sided timeouts and no election. 

One run for each fixed timeout, with 6 nodes and 512 shards on 4 cores of a busy machine: a bulk load of 200,000
documents, 15 s at 1.3 times the capacity, and then a pause.

| Timeout | Failovers in the load | In the overload | Longest write after the pause |
|---|---:|---:|---:|
| 100 ms | 301 | 0 | 154 ms |
| 200 ms | 0 | 0 | 303 ms, with 348 ms in the second before |
| **350 ms** | 0 | 0 | 317 ms |
| 1,000 ms | 0 | 0 | 987 ms |

350 ms is the longest timeout that leaves a tick and an election within the 500 ms target.

A bulk load that saturated the network of nine separate machines caused 38 failovers. A connection with few packets repairs
a loss only by its retransmission timer, after 200 ms and then 400 more, while busy connections go on delivering. Frames on
any lane therefore postpone the timeout, up to the same 750 ms. That cause is a guess: no packets were captured.

A node's first stall above 350 ms still causes an election. That is the price of the 500 ms target.

## Elections

Followers take turns in an order that hashes the group, so a dead node's groups spread evenly and no random timeout is
needed. A replica that sees a pre-vote with an older log campaigns at once. A candidate backs off randomly, and only after
its vote is durable; otherwise elections on slow disks keep interrupting each other.

Random jitter on retries was a mistake at first: it spread 512 campaigns over 20 ms, each with frames and syncs of its own.
Creating the groups took 129–136 syncs and about 2,300 frames in simulation. Rounding campaign times to 5 ms brought it
under the test's limit of 100 syncs.

On real processes on a quiet machine, writes resumed 44 ms after `kill -9`. In a run on a shared one they resumed 381 ms
after `SIGSTOP`. 

## Closing a killed node's sockets

Linux frees a killed process's memory before it closes its sockets, so a large node's death looked like a pause.

| Option | Outcome |
|---|---|
| A thread with a file table and a connection of its own | Not built. It is late whenever it happens to be the last thread, and peers need a further connection |
| A child process that tells the peers | Not built. It needs the node's credentials and a protocol |
| A child that shares the address space and waits on a pipe | Chosen. Memory is freed by its last user, so the node's exit is quick and the child pays afterward |

Three kills each, with about 2 GB resident per node in 4 KiB pages, on a busy machine:

| | Until the process had exited | Longest write in that second |
|---|---|---|
| Without the child | 480, 370, 200 ms | 518, 401, 217 ms |
| With it | 10, 10, 10 ms | 52, 50, 59 ms |

The out-of-memory killer ends both processes, and so does `pkill -f`. The death is then noticed by the timeout.

## Slow disks

A leader does not need its own sync to commit. At first it applied only durable entries, so its slow disk delayed every
write until it had given up its leaderships. A committed entry is durable on a majority, though, so every replica now applies
it at once. Two runs each, with 400 ms added to one node's syncs:

| | Longest write | Worst one-second search p99 |
|---|---|---|
| Apply after the local sync | 811, 807 ms | 39, 17 ms |
| Apply at the commit | 34, 16 ms | 9, 10 ms |

Three things had relied on "applied implies durable": eviction and compaction of the log, the bound on memory, which came
from the unapplied entries, and purges, which could have missed an entry on its way to the WAL.

The first rule for a slow disk was one append of 1 s. A disk that steadily takes 400 ms never met it. Ticks with an append
older than 100 ms now fill a leaky bucket. A slow node flags itself in every frame, transfers its leaderships, campaigns last,
and writes a record in each tick so that it is measured even without traffic. CockroachDB
makes the heartbeat itself wait for a disk write; that would turn a disk that all nodes share into a cluster-wide outage.
With the flag, nothing moves when no peer is better.
