# Standby

## Problem

A lost cluster cost every write since its last backup. The plan was one external follower that sends ordinary puts and deletes to a second cluster, and repairs gaps by comparing hashes.
A prototype had shown that the copy converges. Its fencing, its promotion and its trash existed only on paper, so a model that had not written them attacked them first.

| Rejected | Reason |
|---|---|
| `Import` entries, which keep versions | The primary's reindexes overtake the standby's epoch. Imports bypass the feed, and end at the first client write |
| `source_version` on each copy | A week's records take 87 GB of memory (calculated) |
| The standby's leaders pull | Nodes would need foreign credentials and replicated cursors |
| A log in object storage | It needs the same repair, plus a format, compaction and erasure |

## The fence

A node checks a role in its own catalog, which costs one test of an empty map. That catalog may be outdated, and a write may be delayed after the check. So a write carries the **role index**, the metadata index of the
last change of roles that its node knew. A shard keeps the highest one, and refuses lower ones as a frozen shard does. The node then updates its catalog and checks again. A change returns once each affected shard has committed its index.
A collection whose role was never set has the index 0, which takes no byte in an entry.

- **Splits.** The children inherit the index with the checkpoint. A fence that meets a parent after its split is repeated on the children.
- **Reindexes.** Only the generation that is current at the change is fenced. A node that writes to a later one has learned that it is open, from a later metadata entry than the change.

## Holes in the paper design

| Attack | What went wrong | Correction |
|---|---|---|
| The retry of a keyed write meets a demotion that no shard has committed yet | Its lookup finds nothing, the client repeats the write on the new primary, and the delayed first attempt is applied and copied too | The lookup carries the role index, so it is a fence itself |
| A delayed write follows a purge | The shard refuses it, but its text is in the log again | The leader removes the operations of an outdated write before it logs it |
| A forced recovery of the metadata loses a change | The shards' index is above every node's, and refuses all writes for good | The index is at least the start of the metadata's epoch |
| The same, and the change was a promotion | The old follower overwrites new writes | A follower's id is valid only in the epoch that stored it |
| The demoting node dies between the metadata and the shards | The follower sees `standby`, reports that it has passed the demotion, and a stale node writes afterward | The metadata records each fence until it is committed, its leader finishes it, and the follower waits for `is_fenced` |
| Two `promote` commands overlap, and one times out | It reverts the demotion while the other promotes: two primaries | Each request gives the standby a new `change_id`. A command reverts only its own demotion of a primary, under that id |
| The promotion's outcome is unknown | Reverting the demotion gives two primaries | Nothing is reverted once a promotion has been sent |
| The follower dies between creating a collection and demoting it | An empty primary remains, which accepts writes and which no follower may demote | A collection is created as a standby, in one entry |
| A node has missed a promotion | It refuses writes for as long as it lags | `not_primary` is confirmed with the metadata group, as `collection_not_found` is |
| A tenant's follower writes during a planned promotion of its whole collection | The collection changes after its demotion | The collection's role overrides those of its tenants |
| A moved tenant is erased | Its name stays in the metadata, with its role | The metadata has only the tenant's digest |
| `import_deleted_versions`, `begin_copy` and merges | They write without passing the check of documents | They are checked and fenced too |
| Any key with `write` reads the follower's id | It writes to the standby | Names with `@` need `admin`, as those of restore jobs do |
| `?tenant=` with an empty variable | It demotes the whole collection | An empty tenant is a 400 |

One guess of mine was wrong. I took a bulk request's `not_primary` as confirmed if a shard had accepted another line under the same role index. But a tenant's change fences only that tenant's shards.
Seeds 5051 and 5081 refused a write after its promotion had returned, so each such refusal is now confirmed with the metadata group.

Two limits remain. A forced recovery of a shard can lose its fence, which matters only if a node also still lacks the change. And a node that has missed a demotion serves reads: fencing those would put the metadata on the read path.

The paper also has purges raise the fence. Only the trash needs that: a follower's delayed request is either a repetition, whose operations the leader removes, or that of a replaced follower.

## One cursor for each shard

`shard_changes` shares the replica's read, the history check and the deleted versions with the [change feed](change-feed.md). It adds one peer message, for three things that only a replica can do: omit the deletion of a document
that exists again, hash documents, and read several keys from one view.

- **A comparison needs no knowledge of layouts.** A page has an opaque `range`, which any collection can test its own documents against. The paper had the follower compute the overlapping shards itself.
- **The server moves an expired cursor.** The page of a `deletions` expiry has the cursor that skips them, so cursors stay opaque.
- **Deleted versions follow only a page that reaches the end.** An earlier one could precede its deletion.
- **Shards that are behind share 8 MiB.** With 256 of them, a share is smaller than a large document, so a shard without progress is read again by itself.

## The follower

Eight tasks divide the source's shards by id. The paper had one task for each shard, which is 512 requests and checkpoint writes in each round. The price is that a standby's shard without a majority stalls an eighth of the source's shards, or all of them
if the layouts differ. Every unusual event ends the **session**: all tasks are dropped, and the next session takes a new id, whose fence ends their requests. So a reindex, a rollback and a crash share one path.

| Further hole | Correction |
|---|---|
| The source loses writes between the last check of the old cursors and the start of new ones, after a reindex | The old cursors are checked again after the new ones exist |
| The follower dies between storing its new id in the standby and in its checkpoint | The checkpoint comes first, and keeps earlier ids, which also covers a standby that is rolled back |
| An operator demotes the standby to stop the follower, which takes that as leave to compare | Only a process's first session may begin a copy |
| A later write has the index of one that the standby has lost, and replaces its token | One token is kept for each leadership |
| The source is dropped and created again, and its empty synonyms, aliases or keys are copied | Synonyms are written only after a check of the history. Aliases and keys need progress since their last round |
| A delayed report of `copying` replaces a later one, and the promotion is refused. I had taken that for harmless, until seed 100876 failed | Reports have a sequence number |
| The follower reports its first `replicated_until`, dies before it saves that, and then loses its source. Its next report has none, so a forced promotion is refused. By my reading, that was seed 101611 | The checkpoint is saved before each report |
| The write of a checkpoint outlives its session, and replaces a later one | The writing thread holds the lock |
| A purge returns just before a planned promotion | The follower repeats it after the promotion, before it exits |
| A key is revoked after a fail-over, and works again after the fail-back, where it is no imported key | An export marks keys as an import does, and a follower revokes every marked key that its source lacks |
| `promote --from` names the wrong cluster, or is repeated days later | Keys and aliases are copied only by the run that has seen the follower pass its demotion |

## Checks

The simulator's `--follow` runs either demotions under delayed writes, or a follower between two collections of one cluster. Five faults were planted, one at a time, and run with `--combine --follow` from seed 5000 on.

| Planted fault | First failure |
|---|---|
| Shards ignore the role index | Seed 11 of 200 |
| A comparison repairs nothing | Seed 8 |
| A lost history counts as a reindex | Seed 25 |
| Each attempt of a bulk request has a new key | Seed 166, the only one of 200 |
| Pages keep the deletions of documents that exist again | None of 200. The state is wrong only between two pages after a crash. `tests/test_shard_changes.py` has the case |

2,000 seeds with `--combine --follow` had 1,905 demotions, 3,840 crashes of the follower and 1,155 promotions. Two failed, 100876 and 101611, both by refusing a promotion. Their fixes change every seed's run, so neither was replayed,
and the second fix has no test of its own. 800 new seeds passed afterward.

Both collections share their cluster's faults, so the simulator loses a source only by a drop. Rollbacks of one cluster are in `tests/test_standby.py`. No simulator run has aliases, synonyms or keys that change, and no test has a slow link between the clusters.

## Measurements

`benchmarks/standby.py` ran two clusters of three nodes with 512 shards and 64 dimensions, on loopback and in memory. The build had no LTO, and its 16 cores were shared with compilers, at a load average of 55 to 146.
The writer offered 6,000 writes/s, in bulk requests of 60 or 120 lines. Each run measured the lag twice.

| Documents, and seconds of writes | 50,000, 12 | 150,000, 15 | 500,000, 30 |
|---|---|---|---|
| Acknowledged writes/s | 6,030, 6,010 | 6,008, 5,992 | 3,528, 3,118 |
| Lag, p50 in seconds | 0.80, 0.77 | 0.87, 0.97 | 1.34, 1.27 |
| Lag, p99 in seconds | 1.33, 1.23 | 1.27, 1.34 | 5.82, 4.87 |
| First copy, documents/s | 21,235 | 33,459 | 39,504 |
| The load of the source by `bench`, documents/s | 59,679 | 51,466 | 41,877 |
| Planned promotion, which lost no write | 0.84 s | 0.96 s | 1.22 s |
| Forced promotion, and the age of the printed time at the loss | 0.09 s, 0.73 s | 0.20 s, 0.56 s | 0.37 s, 4.91 s |
| Comparison of equal collections | 124,160 in 3.0 s | 241,560 in 3.6 s | 617,600 in 5.1 s |

The last run missed the target of 3 s. The machine was at its busiest, and the source did not take the offered rate either, but I have not shown that this was the cause. The first copy is far from its target of 110,000 documents/s.
The cost of roles to a collection without any was not measured. By the code, its entries are unchanged, and each search or written line tests an empty map.

Each followed collection costs the standby two metadata entries per second, and each comparison holds the keys and hashes of one shard in memory. Hundreds of collections have not been tried.

## The trash, which is not built

These holes of its paper design are open, and the first three would let erased text survive.

- The link between a collection and its trash is in no backup and no standby. A purge of the restored or promoted collection would not empty the trash.
- Switching the trash off, or dropping its collection, leaves deleted text that no purge finds.
- A tenant's move leaves its trash behind.
- A document that changes between its copy and its deletion stays in the trash while it is live. After a later deletion by id, `undelete` brings it back.
- The trash is an ordinary collection, so every key without `collections` can read and forge it. Naming an existing collection as the trash would overwrite and expire its documents.
- `_deleted_at` and `_deleted_by` can push metadata over its limit, or replace a document's own keys.
