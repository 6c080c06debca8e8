# A tenth of the cluster on separate machines

**Question.** Do nine nodes of 8 cores, each holding what it would hold in the 90-node deployment, serve 25,000
searches/s? Not yet. This run found why.

**Method.** Commit 0b557b8. Nine virtual machines (8 cores of AMD EPYC, 32 GiB, 24 GB of free disk) in three zones, 51
shards × 3 replicas, and three driver machines, started with `benchmarks/distributed.sh`. The round trip is 2 ms or
more, through tunnels that use the nodes' own cores. Each row is one run of 10 or 12 s.

## 40M documents did not fit

Loading ran at about 250,000 documents/s and failed with `disk_full` at 38.9M, with 13.0M on each node and 24 GB in use.
The live files need about 1,090 B per document, or 14 GB. Two causes:

- A merge's inputs stayed on disk until the next checkpoint, and a node without writes never made one. With 7M documents
  per node, 7.6 GB were mapped and 17 to 18 GB were on disk.
- Documents are hashed, so all 17 shards of a node reach a large merge at the same moment. On the full disk each merge
  failed, deleted its output and started again, so none ever finished.

No test on one machine had shown this, because none had a disk less than twice the size of its data.

## 21M documents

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
mean. The gain is **not measured**: the second run's drivers started before the restarted nodes listened.

## Next

1. Repeat with 40M documents.
2. Cut the calls for votes: take them from one other zone, or answer many searches with one probe of log positions.
3. Split p50 into its three round trips. At 5,000/s they alone take 6 to 8 of the 9.4 ms.
