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
