# The peer transport

## Problem

At the reference load a node makes or answers about 28,000 round trips a second, and on the virtual network that was
measured for the design a small round trip costs about 100 µs of CPU. One packet per message would take 2.8 of a node's 8
cores. Heartbeats must also get through while searches saturate the workers and a snapshot fills the link.

## Lanes

| Option | Why not |
|---|---|
| One connection with priorities | Bytes already in the socket buffer, and a lost packet, delay a heartbeat regardless of priority |
| HTTP/2 or gRPC | The same, and the simulator could not run it |
| One connection per lane and direction | Twice the sockets; a response does not share a packet with a request that goes the same way |
| **One connection per lane, used both ways** | Chosen |

These were compared by reasoning only. The control and replication lanes are served by a thread of their own, on which
the Raft driver also runs, so a Raft message wakes no second thread.

All four lanes are connected in advance. Connecting on demand would save sockets, but needs a queue for messages that
wait for a connection, and a caller could no longer be told at once that nothing was sent. The price is 4 sockets per peer.

The node with the lower id dials. The other dials too after 200 ms without a connection, so one reachable address is
enough; if both succeed, both keep the lower node's connection.

## Batching

A sender copies its message into the connection's buffer, and wakes the writer task only if that is idle. The writer sends
the whole buffer as one frame. That alone batches poorly under load: Tokio runs a task
that was just woken next, so the writer runs after almost every message. Now the writer of the request lane first goes to
the back of the run queue. An idle worker loses one poll, and a busy one collects the messages of all ready tasks. A timer
was not tried, because it would delay every message of an idle cluster.

`cargo run --release -p raftsearch-transport --example round_trips -- PEERS CALLERS WORK` on 4 cores of a shared VM, over
loopback, with 400-byte requests and 1,200-byte responses. Both ends are in one process. Each cell is the range of three
alternating runs of 400,000 calls; TCP segments are counted for the whole machine.

| Peers, callers, work | Segments per call, before | After | CPU µs per call, before | After |
|---|---|---|---|---|
| 2, 1, none | 2.00 | 2.00 | 21–50 | 34–55 |
| 2, 64, none | 0.63–0.72 | 0.18–0.22 | 7.3–10.8 | 4.6–7.5 |
| 2, 64, 30 µs | 1.30–1.31 | 0.25 | 45–48 | 38–39 |
| 30, 16, none | 1.39–1.40 | 0.36–0.38 | 13.0–16.2 | 7.4–9.7 |
| 30, 16, 30 µs | 1.44–1.45 | 0.38–0.39 | 45–50 | 38–43 |

Under load the change saves 3.2–5.3× in packets. With a single caller the ranges overlap, and the time is that of waking
sleeping threads: the median round trip was 38–84 µs with the change and 40–74 µs without.

## Failures

A closed socket fails its pending calls and is reported at once. A silent peer is disconnected after 2.5 s, because after a
long partition TCP's own retransmission backoff would keep the old connection unusable for many seconds. That timeout is
not the failure detector of Raft, which is much faster. It counts ticks instead of time, so a process that was paused does
not blame its peers.

Frames are numbered, and a window of 128 drops duplicates. TCP needs none of this, but the simulator duplicates and
reorders frames, and "a handler runs at most once" then holds on any network for 8 bytes per frame.

## Bug found

During shutdown the handlers were dropped before the connections, so a call could be answered with "no such service". The
test on real sockets caught it; the simulator cannot, because it does not interleave threads within one poll.
