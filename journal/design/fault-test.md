# The fault test and the history checker

## Problem

The promises concern what clients see while nodes fail. Tests written beside the code share its author's assumptions, so
the checker and the fault test were written apart from the product, against its public interface.

## The checker

| Option | Verdict |
|---|---|
| Search for a linearization, as Knossos and Porcupine do | Not built. It is exponential in the open writes, and an unknown outcome stays open forever. It also says nothing about searches |
| Resolve every write by retrying, then compare with one known log | Exact, but never tests a write without an idempotency key. Kept as `--resolve-writes` |
| **Rebuild each shard's log from versions and positions** | Chosen. Real time gives each read a range of log indexes, and the rest is a replay |

The hard part is a write with an unknown outcome. If any response shows it, its unique metadata and version place it in
the log. Otherwise the replay assumes that it never happened, and enumerates alternatives only where an answer disagrees.
An alternative needs a log index that no known write has. Such a write can show in nothing but BM25 statistics, so a search
may need a combination of them; past 1,000 combinations the event is undecided.

With 512 shards, 495 events were undecided beside 119,943 checked searches, and the check took minutes: every search after an unseen
write repeated the same enumeration. Trying the previous search's explanation first left none beside 72,104 in a similar run. With
default settings about 1 in 100,000 is undecided.

### False alarms

| Alarm | Cause | Change |
|---|---|---|
| A failed search named no shard | A node that has just started does not know the collection, so the check asked for the impossible | The empty list is accepted with the two messages of such a node, and is a documented limit. The change was checked independently |
| One wrong ranking in 196,000 simulator histories | Parallel vectors tie up to rounding. The oracle overlooked that a document from just past the window could be on an earlier page | The oracle counts those documents |

## Can the test fail?

Each breakage was compiled into a scratch build, and given one default round of 40 faults.

| Breakage | Violations |
|---|---|
| Hits are not validated | 226 `StaleHit`, 1 `StaleRead` |
| Validation ignores the unapplied log | 1 `StaleHit` |
| Tokens are ignored | 270 `TokenIgnored` |
| Shards are optional without `allow_partial` | 184 `ShardDropped` |
| A replica answers a read index from its own state | 198 `StaleSearch`, 34 `StaleHit`, 1 `StaleRead` |
| An unknown outcome is reported as `no_quorum` | 53 `RefusedWriteApplied`, and 134 of other kinds |
| The coordinator's retries are not deduplicated | 1 `WrongRanking` |
| Idempotency keys are forgotten at a restart | 3 `Idempotency`, 6 `WrongRanking`, 6 unequal digests |
| Segment checksums are not checked | 1 `MixedContent`, 1 `WrongRanking` |
| Evidence of a rollback is ignored | **None** at first; 666 after the change below |

The wrong guess was that random faults around a rollback would do. A rolled-back follower is simply repaired by its leader.
Data is lost only if it holds the second copy of an entry, the first is down, and the third replica lags. Most wipes and
restores now set that up, and a round of only such restores caught the breakage with its first one. Three breakages gave
only one or two violations, so one round can miss them.

Random bit flips were too kind as well: early in a round there are few segments, and some flips hit temporary files. The nemesis now purges
first, which writes segments and checkpoints.

## Bugs found

| Bug | Found by | State |
|---|---|---|
| **A segment block that changed after its first read was served.** A merge then copied it under fresh checksums, so the replicas differed for good and the scrub found nothing | Changing one byte under a running node, after reading how checksums are cached | Fixed in 2686827: documents are checked at every read, and the inputs of every build. Now the fault `corrupt-while-running`, which gave 219 violations before the fix. Index blocks remain a documented limit |
| The groups of a collection that a forced recovery had dropped from the metadata lived on, and were even replicated to the survivor | Forced recovery from a lagging survivor, then the return of the lost nodes | Fixed, and retested |
| With every disk full, 1 of 6 shards had no leader. Its writes waited for their deadline and got `no_quorum`, not `disk_full` | Three nodes on one full tmpfs | A documented limit |

The random faults themselves found no bug in the product, which the simulator had tested before them.

## Runs

On a shared machine with a load average near 100 on 32 cores, so the nodes were also starved of CPU. The data was on tmpfs.
The runs on separate machines with real power losses are in [separate-machine-faults.md](../measurements/separate-machine-faults.md).

| Nodes' commit | Options | Faults | Requests | Searches equal to the oracle | Undecided | Violations |
|---|---|---|---|---|---|---|
| d00f718 | Default | 607 | 698,484 | 224,268 | 2 | Only the first false alarm |
| 1dd1f04 | Default | 367 | 501,383 | 164,542 | 1 | 0 |
| e530837 | 512 shards, 40 clients | 205 | 633,015 | 192,047 | 495 | 0 |
| e530837 | 150 clients, 16 MiB/s of filler | 63 | 409,669 | 129,026 | 331 | 0 |
| e530837 | Mostly lost disks | 163 | 175,513 | 51,732 | 0 | 0 |
| e459247 | Default | 488 | 568,764 | 175,242 | 1 | 0 |
| e459247 | Mostly corruption | 49 | 33,194 | 9,670 | 20 | 0 |
| 3216562 | The same, `--resolve-writes` | 97 | 90,364 | 29,498 | 0 | 0 |
| 8c80489 | Default | 244 | 249,820 | 75,282 | 0 | 0 |
| 9ad2a83 | Default, the seeds of the first run | 610 | 969,765 | 316,260 | 0 | 0 |
| 9ad2a83 | 512 shards, `--resolve-writes` | 86 | 178,142 | 59,876 | 0 | 0 |
| 32ac711 | Default, and one round each with 128 and 512 shards; 14 cores | 336 | 569,285 | 184,037 | 0 | 0 |
| **2cb67df** | The same with other seeds; 8 cores | 532 | 449,256 | 126,315 | 157 | 0 |

The runs from 9ad2a83 on had a less loaded machine, but at 2cb67df six clusters shared 8 cores. There 14,179 single writes ended as
`outcome_unknown`, against 1,178 at 32ac711, and 154 of the undecided events were in the round with 512 shards. The builds up to
9ad2a83 had link-time optimization off. The histories have small tenants, so `raftsearch bench` also ran one tenant of 200,000 documents at b6b86dc through a
kill, an empty disk and a pause: no wrong answer in 212 searches compared with brute force and 2,889 documents read back.

## Paths that the histories do not reach

The recorded clients have small tenants and small bulk requests, so they build no inverted vector lists and split no bulk
request. The data clients' collection has too few shards for a combined index. A model that wrote none of the product's code
covered these with a script, which is not in the repository and shares no code with the oracle.

Each tenant, of 30 to 30,000 documents, has one writer. It sends bulk requests of up to 2,000 lines, with conditions and repeated
ids, and retries each under its `Idempotency-Key` through other nodes. Eight searches run beside each write. The script keeps every
version, and recomputes each search at its reported positions. Three clusters had 2, 96 and 512 shards, with `l2`, `cosine` and `dot`.
As a control, a run without the `Idempotency-Key` gave 604 violations in 4 s.

| Checked, with no violation | 32ac711 | 2cb67df |
|---|---|---|
| Faults: kills of one, two or all nodes, pauses, SIGTERM, wipes, a join with a drain | 71 | 48 |
| Searches: keyword, exact, approximate, hybrid, sorted, or with a total and a facet | 69,554 | 18,962 |
| Searches of a node that its combined index answered, at least | 86,218 | 20,533 |
| Lowest mean recall@10 of any tenant and filter (1% to 100% of the rows; clustered and uniform vectors) | 0.996 | 0.989 |
| Bulk requests; those committed in parts; those also retried | 8,848; 364; 133 | 2,446; 131; 41 |
| Keys read back | 114,960 | 114,960 |
| Purges after which no file had a marker string that some had before | 7 | 6 |
| Key revocations under TLS, 12 with a node that was paused, killed, wiped or rolled back and then cut off | 15 | 15 |
| Later requests with the revoked key, none of them accepted | 3,673 | 946 |
| `raftsearch bench --events`, 200,000 documents as one tenant and in 256 shards, through a kill, an empty disk, a pause and an isolation: searches compared with brute force; documents read back | 421; 20,753 | 376; 16,488 |

The script has no network partitions, and checks a hybrid search's two scores but not its fused order.

## Probes by script

One run each, on real processes.

| Probe | Result |
|---|---|
| Majority killed | The first write got `no_quorum`, in 7 ms |
| Majority paused, with 3 and 5 nodes | Writes sent in the first 0.97 s ended as `outcome_unknown`. Later ones got `no_quorum`, those after 2 s within 49 ms |
| 12 kinds of request with a 100 ms deadline and a paused majority | The slowest round trip took 116 ms, on the loaded machine |
| 3 of 5 nodes killed | The shards with a majority accepted writes, also after the other two nodes restarted |
| A second process on a data directory | Exits with status 1 |
| One disk full; all disks full; a restart on a full disk | Searches went on. Writes went on with one full disk, were refused with three, and resumed with space |
| Forced recovery from a lagging survivor | Old tokens and those of lost writes got `invalid_token` through every node. No group id was reused |
| Two of three disks wiped | No second cluster. Nothing was served until a forced recovery, which kept every document |
| Nine wipes in turn, each as soon as the last node was ready | The metadata group kept its majority |
| Drains of a dead node, and of too many nodes | The dead node exited with status 0 at its next start. The drain that would leave too few nodes was refused |
| Backups, scrolls, counts and `delete_by_query` under writes, kills and pauses | 8 of 8 backups held every earlier write. No scroll lost or repeated a document. None of 185 documents that stopped matching was deleted |

## Requests on many documents

`count`, `scroll` and `delete_by_query` reveal no log positions, so the history checker cannot place them. Teaching it
deletions of unknown extent would have made most of a tenant's searches undecided. Each data client instead owns a tenant
and compares with an exact model, and never rewrites a document that an unresolved deletion could still select.

122 faults gave 53,782 comparisons and no violation. Each deliberate breakage was caught within 12 faults:

| Breakage | Violations |
|---|---|
| A quarter of the linearizable reads reuse the previous round of read indexes | 6 |
| `delete_by_query` omits `if_version` | 49 |
| Counts, scrolls and facets skip the read index | 27 |

## A port that was taken

Two of 20 rounds at `46a869b` failed because a restarted node could not listen on its port. Those machines' ephemeral ports start at 16,384, inside
the range from which the launcher chose, so a connection could take the port of a node that was down. The launcher now stays below that. Nothing
else of the test changed, and the same two seeds then passed.

## A dropped collection that was described

One round at `2e13cf7` saw `GET C` succeed on two nodes after the drop had returned. Both had been cut off a second before. They could not refresh the metadata,
and the count accepted a replica's claim to lead. Such a node now makes a linearizable read first. `isolated_leader_does_not_describe_a_dropped_collection` fails without it.

## The independent check of reindexing

| Finding | Cause |
|---|---|
| 6 of 10 rounds with `--reindex` made no progress in 120 s | A purge also waited for the feed readers of retired shards: 20.3 s, against the test's timeout of 15 s. With `d690aaa` it takes 10.3 s, and the six seeds pass. The first guess, a reindex that never settles, was wrong: the last error was a 409 only because the next reindex had begun |
| Two nodes lost 50 of 100 acknowledged documents, with green health | See [few-replicas.md](few-replicas.md). At `86479d1` the same steps end in 503 |
| `WrongRanking` with seeds 9000, 9004, 9011 and 9024 at `86479d1` | The oracle. Each history has two equal cosines of different vectors at the differing rank. Past the first windows a score is s × n / r, so such a tie changes s, n or r for hits that have no tie themselves. `8e0830c` had excused too much, and `86479d1` too little |

The first run with power losses counts only for its bulk load. The checker's script took a zombie process for a running node and did not restart the cluster,
so the other clients gave up with writes in flight, two of which had committed. They were run again.

The simulator had run 166,000 seeds of `46a869b` and 65,000 of `2e13cf7` without a violation. The 20 rounds at `2e13cf7` had 846 faults and 1,667,269 events, and found the dropped collection above.

## The results of the first release

A model that wrote none of the product's code chose the seeds and ran these checks at commit 2cb67df. They ran side by side
on 8 cores of an x86-64 virtual machine, so the nodes were also short of CPU time. The data was on tmpfs.

```sh
raftsearch verify --seed 8101 --rounds 4
raftsearch verify --seed 8202 --rounds 4
raftsearch verify --seed 8303 --rounds 3
raftsearch verify --seed 8404 --shards 128
raftsearch verify --seed 8505 --shards 512
```

**532 faults, no violation.** 157 events were undecided, 154 of them in the round with 512 shards.

| Checked | Count |
|---|---|
| Requests of the recorded clients | 449,256 |
| Acknowledged single writes; answered bulk requests | 122,182; 33,007 |
| Searches compared with the brute-force answer | 126,315 |
| Comparisons of the data clients | 59,615 |
| Answers about created and dropped collections | 11,298 |
| Keys read back | 44,078 |
| Pairs of equal digests | 49,277 |

| Faults | Count |
|---|---|
| Kills of one node, during a start, of all nodes | 63, 38, 31 |
| SIGTERM, pauses | 39, 33 |
| Isolations, splits, one-way and partial partitions | 34, 32, 35, 59 |
| Resets, delays | 28, 33 |
| Wipes, restored copies, restored snapshots | 10, 11, 9 |
| Torn logs; corrupt logs, segments, segments of a running node, identity files | 10; 11, 11, 11, 9 |
| Joins, drains | 15, 10 |

At d9e91fb, which changes only a node's start, three rounds with `--faults 20` (seeds 9101, 9202, and 9303 with
`--shards 512 --resolve-writes`) had 66 faults, 93,112 requests, no violation and no undecided event.

Large tenants, the combined index, split bulk requests, purges and revoked keys were checked under faults at 2cb67df,
by `raftsearch bench --events` and by scripts, with no violation. The
section above has the method and the counts.

On three separate machines, at commit 56b2139, a run with `--urls` had no violation in 168,548 acknowledged writes, across
8 power losses of one node, 4 of all nodes, and 13 partitions.
