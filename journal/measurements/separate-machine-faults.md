# Faults on separate machines

## Problem

Killing a process keeps the page cache, so no test on one machine can show that a sync is missing, and loopback has no
partitions. The simulator covers both, but only as far as its model of a disk and a network is right.

## Setting

Three virtual machines of 2 cores with ext4, and a fourth for the client; a round trip of about 2 ms. A power loss kills
the processes without closing their connections and drops every unsynced write. It does not tear a 4 KiB block, so torn
sectors are covered by the simulator alone. Processors differ by up to 2× between machines, and the virtual network uses
the nodes' cores, so the times are rough.

## Under the benchmark's load

`raftsearch bench --urls … --documents 200000 --shards 48 --rate 1000 --write-ratio 1`, with TLS between the peers. The
driver sends to all three nodes, also to one that is cut off from its peers. One run each.

| Fault | What clients saw |
|---|---|
| Power loss of one node for 4 s | No failed request; the worst one-second p99 was 1 s |
| Power loss of all nodes, twice | Requests sent about 4 s after the restart succeeded again. The nodes had checked each other's disks within 0.3 s; the rest was applying the log |
| One node partitioned for 8 s; one node's packets dropped one way for 6 s | The third of the requests that went to that node failed. All succeeded again within 0.5 s of the heal |
| All three disks filled to the last byte for 15 s | 15,195 writes got 507 and no search failed. Writes resumed by themselves |
| All nodes killed and restarted on full disks | They started, served searches, refused writes, and accepted them once space returned |

After the power losses and partitions, 60,388 documents were read back, and 75,051 after the full disks. No acknowledged
write was lost, no answer was wrong, the digests of all replicas were equal, and no node changed its disk id.

During the bulk load, which saturated the 2 cores, nodes timed out on a healthy peer six times.

## Under the history checker

Three nodes of 4 cores. `raftsearch verify --urls … --duration 175 --clients 64 --shards 12`, with one fault about every
6 s, drawn at random.

| Run | Faults | Checked | Result |
|---|---|---|---|
| Commit 9caa4ae | Power loss of one node 8 times and of all nodes 4 times; 7 isolations, 3 one-way and 3 partial partitions | 150,844 acknowledged writes and 32,546 bulk requests; 169,748 searches equal to the oracle's; 44,131 keys read back | No lost write and no wrong answer. 29 violations of one kind, below |
| Commit 56b2139 | The same schedule | 168,548 acknowledged writes and 36,208 bulk requests; 188,338 searches equal to the oracle's; 48,926 keys read back | No violation |
| Commit 9caa4ae with `fsync` and `fdatasync` replaced by functions that do nothing | One power loss of all nodes | | 20,374 violations: the collection itself was gone. So the test can fail |

In the 29 cases a node that had just started refused a search with `shards_unreachable` and an empty list of shards,
because it did not know the collection yet. The checker's author had meanwhile made that a documented limit, in commit
66eb72e, which the first binary lacked. The second run has that checker; the node's behavior is the same.

## After replicas began to apply entries before their own sync

Commit 2cb67df, three machines of 8 cores, `verify --duration 90 --clients 64 --shards 64`: 6 power losses of all nodes and
4 of one node. There was no violation in 218,786 events, with 66,763 acknowledged single writes, 75,291 searches equal to
the oracle's and 20,497 keys read back. A first attempt never started, because `verify --urls` needs the `http://` that
`bench --urls` adds by itself, and it reports only "no response".
