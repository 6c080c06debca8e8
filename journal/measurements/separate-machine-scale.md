# A tenth of the cluster on separate machines

**Question.** Do nine nodes of 8 cores, each holding what it would hold in the 90-node deployment, serve 25,000
searches/s? Not yet. The runs below found why.

**Method.** Nine virtual machines (8 cores of AMD EPYC, 32 GiB, 24 GB of free disk) in three zones, 51
shards × 3 replicas, and three driver machines, started with `benchmarks/distributed.sh`. The round trip is 2 ms or
more, through tunnels that use the nodes' own cores. Each row is one run of 10 or 12 s.

## First run, commit 0b557b8: 40M documents did not fit

Loading ran at about 250,000 documents/s and failed with `disk_full` at 38.9M, with 13.0M on each node and 24 GB in use.
The live files need about 1,090 B per document, or 14 GB. Two causes:

- A merge's inputs stayed on disk until the next checkpoint, and a node without writes never made one. With 7M documents
  per node, 7.6 GB were mapped and 17 to 18 GB were on disk.
- Documents are hashed, so all 17 shards of a node reach a large merge at the same moment. On the full disk each merge
  failed, deleted its output and started again, so none ever finished.

No test on one machine had shown this, because none had a disk less than twice the size of its data.

## First run: 21M documents

Loading: 234,000 documents/s. A node then had 1.0 GB of heap (145 B per document). After `kill -9` of all nodes, each was
ready 3.4 to 3.6 s after its start.

| Offered searches/s | Writes/s | Served | p50 ms | p99 ms | Write p99 ms | CPU ms per search |
|---|---|---|---|---|---|---|
| 5,000 | 1,202 | 4,993 | 9.4 | 54 | 74 | 3.3 |
| 10,000 | 2,403 | 9,958 | 13.3 | 45 | 34 | 2.6 |
| 15,000 | 3,627 | 15,060 | 22.3 | 200 | 160 | 2.3 |
| 25,000 | 5,961 | 21,482 | 50.2 | 334 | 196 | 2.2 |
| 15,000 | 357 | 14,967 | 20.0 | 74 | 95 | 2.2 |
| 25,000 | 596 | 22,947 | 43.8 | 169 | 78 | 2.1 |

The searches that were not served got 429, except for 138 that missed their deadline. There was no wrong answer in 1.03M
responses, 227,000 read-backs, 78 brute-force samples and two comparisons of all 153 digests.

At 15,000 searches/s the processes used 2.7 to 4.4 cores each, and the machines 1.2 to 1.4 more. One node's profile:
vector scan 23%, kernel 23%, allocator 11%, the rest of the index 9%. A search made about 8.5 remote calls: 2 to gather,
2 to fetch, and the rest for votes, whose replicas are spread over the other zones. A frame carried 2.2 messages.

## What was changed because of it

**One late call no longer makes a coordinator avoid a node.** During the ramp, one node hedged 9,984 calls. Each hedge
diverted all of the late node's shards for 200 ms, to several nodes of other zones, which adds calls exactly when the
cluster is busy. A node is now avoided only if it has fallen silent, or if its mean latency is three times the overall
mean. The gain is **not measured** alone: the drivers of that comparison started before the restarted nodes listened.

**Large merges are admitted by cores and free space, and ask for a checkpoint**, which deletes their inputs
([seals-and-merges.md](../design/seals-and-merges.md)).

## Second run, commit 86c3656: 40M documents

These were other machines, with a round trip of 3 ms or more and an unrecorded processor model, and the binary was built
without link-time optimization. The two runs therefore cannot be compared. The vector scan by bit planes came later.

Loading took 4 minutes, at about 170,000 documents/s. A node's directory peaked at 16.4 GB and settled at 15.0 to 15.7 GB
(1,130 to 1,180 B per document, WAL included), with 1.5 to 2.1 GB of heap.

| Offered searches/s | Writes/s | Served | p50 ms | p99 ms | Write p99 ms | CPU ms per search |
|---|---|---|---|---|---|---|
| 5,000 | 120 | 4,987 | 17.0 | 53 | 48 | 6.2 |
| 10,000 | 245 | 9,531 | 38.4 | 166 | 90 | 5.0 |
| 15,000 | 368 | 12,685 | 44.0 | 165 | 113 | 4.2 |
| 25,000 | 606 | 16,559 | 67.6 | 198 | 112 | 3.2 |
| 10,000 | 245 | 9,492 | 35.3 | 170 | 138 | 5.0 |
| 10,000, `kill -9` of one node | 234 | 9,439 | 35.1 | 189 | 167 | 4.9 |
| 10,000, its restart | 243 | 9,331 | 37.9 | 151 | 72 | 4.9 |

Every search that was not served got 429. The CPU time per search falls under overload, probably because the largest
tenants are refused first. There was no wrong answer in 878,000 responses, 24,000 read-backs, 47 brute-force samples and
153 digests. The killed node was ready 2.8 s after its start. The cluster was already saturated at that rate, so the run
does not show what a failure costs a healthy one.

At 15,000 offered searches/s the processes used 5.8 to 6.2 cores each, the machines 1.0 to 1.3 more, and a node hedged
100 to 1,040 calls per second.

## Third run: the compaction had never happened

With inverted lists and one confirming call, commit 5c39308 served only 8,200 searches/s. The profile showed memtable
scans, although the load had ended minutes before. The log said why: a large merge left 1/32 of the file system free, which
was 8 GB of a 252 GB file system that had 7 GB left. Every compaction waited, and each shard kept about 26 segments. The
second run had the same disks, so I had probably blamed its vector scan for this. Capping the reserve at 1.5 GiB, with the
index changes of the same ten minutes, gave 18,300 searches/s.

| Commit | Change | Served of 25,000 searches/s | CPU ms per search |
|---|---|---|---|
| 8e9eff0 | Compacted | 18,325 | 2.47 |
| 12e56cf | Fewer refined rows in the inverted lists | 18,728 | 2.48 |
| 2cb67df | Cheaper request path, and the busiest tenants are refused first | 20,157 | 2.26 |

The hottest instructions are prefetches and loads in the list scan. These machines read 8 to 19 GB/s per core with a
latency of 260 to 480 ns, where the prototypes had 15 to 31 GB/s and 186 ns.

**The network bounds the p99.** With a corpus of only 2M documents and 2,000 searches/s, p99 was 30 ms, while bare TCP
handshakes between the same machines had a p99 of 4 to 22 ms. Three round trips in sequence leave no room below 25 ms.
The 90-machine run was therefore not made: it would repeat this miss at ten times the cost.

## Open: a fast load can fill one node's disk

In three of six loads at full speed, one node's merges fell behind its seals: it had merged 3M rows where the others had
merged about 10M. Its small segments are uncompressed, and its WAL grew to 5.7 GB while checkpoints lagged. Once the 24 GB
were full it could write neither a merge nor a checkpoint, so it freed nothing, and stayed so until it was wiped. The other
replicas lost nothing. Back pressure counts only memtables, and only the leader's refuses writes. It should also count
unmerged segments and the log that no checkpoint covers. I did not find out whether that node's disk or its cores were slow.

## Next

1. That back pressure.
2. Inverted lists shared by a node's shards, estimated at half the vector time.
3. Moving a part of the searches away from the slowest machines: at saturation the fastest had two cores idle.
