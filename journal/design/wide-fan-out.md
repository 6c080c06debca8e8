# Fan-out to 30 nodes

**Problem.** In the reference deployment a node answers 8,333 searches a second and coordinates 278, so each of its 29
connections within the zone carries about 700 messages a second in each direction. That is too few for batches to form by
themselves, and on the virtual machines at hand a packet costs as much CPU as a small search.

The product now also has [time slots](time-slots.md), which beat every design on this page.

**Wrong guess.** On 2-core machines at 4,000 searches/s the network's tunnel process used 0.46 cores for 5,300 frames a
second, so I expected it to saturate at half of the target rate. It batches by itself, and used 0.55 cores for 16,000.

## One zone at the full rate

30 machines of 4 cores, one replica, 120 shards, 3M documents, 8,333 searches/s and 667 writes/s. The small corpus leaves
the network as the main cost. Each figure is a run of 12 s; the runs alternated on the same machines. The hosts took up to
a whole core from single machines, and with one replica no hedge can avoid them.

| Design | Frames/s of a node | Process CPU, ms per search | p50, ms | p99, ms |
|---|---|---|---|---|
| Direct, no wait | | 3.44 | 37 | 220 |
| **Direct, one frame per millisecond** | 12,900–16,300 | 3.57, 3.64, 3.70 | 35, 38, 41 | 119, 111, 150 |
| Direct, one per 2 ms | 12,200–12,800 | 3.58 | 33 | 102 |
| Direct, one per 3 ms | | 3.68, 3.62 | 41, 30 | 162, 78 |
| Direct, one per 4 ms | 7,100–7,200 | 3.53 | 35 | 100 |
| Direct, one per quarter of the mean call latency | 10,800–13,200 | 3.63 | 33 | 170 |
| 9 of the 30 nodes coordinate | 14,400–16,100 on those | | 40 | 142 |
| Two levels, in rows of 6 | 10,100–10,500 | 3.68, 3.71, 3.76 | 30, 36, 32 | 96, 84, 72 |

- Longer intervals halve the frames and save no CPU in the process. Their latency is within the noise of 1 ms.
- Fewer coordinators are worse: they batch well, but are busier than the others, and every search waits for them too.
- Two levels had the lowest p99 in all three pairs, by 19 to 52%, although they add a round trip. I had expected the
  opposite. These tunnels seem to slow down with the number of active peers, not of packets.

Two levels are not in the product. The gain belongs to this kind of network and leaves p99 three times above its target,
while a paused relay would silence five nodes and make the coordinator blame the wrong ones. The patches are in
[experiments/two-level-fan-out](../../experiments/two-level-fan-out).

## The 1 ms interval

A busy connection waits for the timer's next tick only if its fastest recent call took a millisecond or more, so a fast
network never waits. On nine machines of 8 cores with 2M documents, at 25,000 searches/s, one run each:

| Version | Frames/s of a node | Machine cores of a node | p50, ms | p99, ms |
|---|---|---|---|---|
| Two confirming calls per hit | 9,200–22,900 | 4.0–5.2 | 30 | 87 |
| One confirming call per hit, and earlier hedges | 5,300–25,900 | 3.8–5.3 | 38 | 120 |
| The same with the interval | 2,700–6,900 | 3.7–5.0 | 24 | 71 |

The second row ran beside a profiler on one node, and a repetition without it gave 30 and 83. The saved calls thus bought
no latency here: earlier hedges spent most of them.
