# Removing the parent of a split

## Problem

A parent stayed as an empty Raft group until a reindex, and was emptied only once *all* replicas of both children were ready. It therefore waited for a full
follower that waited for it, held memory, and counted as a shard in health, readiness, placement, drains and purges.

## Steps from version 5

A **parent** is a shard that the map has split. Its range is **secured** once a node has seen, for every live descendant, a leader that a majority has just confirmed,
and a majority of ready replicas. A ready replica has opened durable files. An observation counts for 5 s, also for later descendants.

| Step | Who | Condition | Effect |
|---|---|---|---|
| `Release` in the metadata | The metadata leader | It has seen the range secured | Ends the split. The children may split, and the collection may be reindexed |
| Deletion | Each node that has a replica of the parent | Its own committed metadata has `Finish` or `Release`, it has itself seen the range secured, and its own derivation has ended or cannot continue | Writes a tombstone, removes the files, and cancels what is left of the derivation |

After `Release`, a descendant also counts if a peer offers this node a snapshot of it that does not fit. That copy is newer, and the shard may need this node for its majority.

In a dropping collection, only that lack of space deletes a parent.

The two steps are independent, and the parent's log gets no `Release` entry. Neither runs during a forced recovery of the metadata. The parents that 0.4.0 has left,
empty or not, meet the same condition, so they need no migration. The parent of a generation that a reindex has replaced, or that only answers an alias's retries, is deleted at once.
Both states follow an entry in every live shard, so those have had their majorities.

## Invariants

1. **A copy of a parent is deleted only by its own node's observation.** No message tells a node to delete one: a released parent confirms no removal and adds no member, and no parent is moved.
   A replaced node therefore keeps its copy while a child lacks a majority, whatever runs on that child's nodes.
2. **A parent works as a group until its range is secured,** so every founder can learn of the `Split` entry. It needs no placement for that: the children begin on its nodes, and move only once they have a majority.
3. **A founder that has missed the split still counts in a child's majority.** It can no longer catch up through the parent, so a voter without a replica fetches a snapshot from a *candidate*, too.
   That is safe because, without a tombstone, its disk has never voted or acknowledged anything.
4. **A node's metadata has every split whose parent it has deleted.** The tombstone follows `Finish` in the same WAL. A forced recovery takes the splits from the shard maps of all running nodes,
   so it needs neither the parent nor an ancestry, which the children of 0.4.0's splits lack.
5. **The tombstone is that of one replica, and the group does not count as dropped.** A recovery that finds no trace of the split can thus recreate the shard in a later epoch.
   The number in `first_group` stays in the shard map, and names the generation in the messages that 0.4.0 knows. Nothing needs a group with that number.
6. **A node without the parent answers a request for it as a split replica does.** The caller then takes a newer map.
   For a minute, it also keeps the parent's table of attempts in memory. Without that, a write whose response was lost just before the split ended as `outcome_unknown`, which one seed in 120 showed.
7. **A purge follows splits.** It proposes its entries only to live shards, and to the children of a shard that was split before its entry. Each node first waits until it has deleted
   its parents, and then checks each live shard at the index of the nearest ancestor that has an entry. A replica that is clean and not yet split has clean children.
   After its last checkpoints, a node removes the links for children that it does not have.

A forced recovery takes a step for a parent only if that keeps its documents, and a lost descendant needs them.

Shard numbers are never reused, because tokens and cursors contain them. Without merges, *n* live shards use fewer than 2*n* numbers. So from version 5 a number has 13 bits,
and the limit of 4,096 applies to the live shards.

## At version 4

Nodes of 0.4.0 send purges and drops to parents, and cannot fetch from a candidate. So a parent stays a group, and its leader empties it once all replicas of both children are ready.
It counts in health, repairs, drains, purges and drops, but not in readiness, load or the quarantine. Invariants 3, 4 and 6 need no new format, and hold there too.

## Measurement

One run on 3 nodes of a debug build, which shared 3 cores with the client: a shard of 10,000 documents under `tenant` routing was split 2,000 times in 139 s, beside 9,688 keyed writes, none of which failed.
Each node then had 2,002 groups and group directories, those of the metadata and of the 2,001 live shards. Its memory for replicas was exactly 2,001 times that of the first shard, and the idempotency keys took 4.6 MiB. A purge took 8.4 s.
`many_splits_beside_keyed_writes_leave_no_group_file_or_reservation` repeats this with 30 splits.

## Planted mistakes

Each was planted alone, and failed at least one scenario of `split_parents.rs`:

- A node deletes its parent without the descendants' majorities, or before its own derivation.
- A voter fetches no snapshot from a candidate.
- A deleted parent's attempts are forgotten, or a call or a search for it is answered as unavailable.
- A recovery ignores the shard maps of other nodes.
- A purge restarts at a split, or does not wait for a parent.

One was not caught: a released parent confirms removals. It matters only in the moment between `Release` and the deletion of the members' replicas.
