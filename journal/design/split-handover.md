# The handover from a parent to its children

## Problem

A retired parent served nothing until the metadata had `Finish`. That entry waited for the children or for 5 s, after which requests went to groups that did not exist.
Children got their numbers only at `Finish`, so one stuck split blocked all others of its collection. [Online splits](online-splits.md) has the rest of the protocol.

## Steps

| Step | Log | Actor | Effect |
|---|---|---|---|
| `Begin` | Metadata | | Reserves two groups. A collection may have any number of begun splits |
| `Decide` | Metadata | The parent's leader, once a majority is prepared | Records the cut, the split id and the parent's epoch. The children get the next two shard numbers. Only an undecided split can be aborted or restarted |
| `Split` | Parent, at index S | Its leader, from the decision | Retires the parent, and freezes its running hash and its log proof |
| `Finish` | Metadata | Each replica that has applied S, at once | Puts the children into the shard map if they are not there yet, and records S. Children need that index to confirm the synonyms without the metadata |
| Derivation | None | Each founder | As before. Callers wait for it |

To **route** a decided split is to put its children into a shard map. That also happens before `Finish`:

- **In the metadata,** just before an entry that needs every shard that may have served: another `Decide` of the collection, a drop, a change of an alias, or a step of a restore. A forced recovery routes every decided split.
- **In one node's catalog,** when its replica has applied S, or a request is fenced or has a token of an unknown shard while the catalog has the decision.
  A node whose catalog lacks the decision, and that cannot update it, asks the collection's nodes. They answer from their catalogs and their parents, so also after a parent is deleted.

## Invariants

1. **A decision is final.** Children serve only after S, and S follows the decision. So the metadata has the numbers, groups and cut of every child that may have served, and `Restart` and `Abort` reach none of them.
2. **Routing a decided split is always safe.** Children have no state before S, and the parent changes none after it. An early route only makes requests wait for S.
3. **A routed split still commits S,** also in a dropping collection. Only committed metadata lets a node release or delete a parent, move a replica or plan a recovery.
   S is committed only in the decision's epoch, so it never supersedes children. A parent in a later epoch retires instead, and the recovery revives the children from it.
4. **At most one decided split of a collection is unrouted.** Shard numbers thus stay consecutive, and a stuck split blocks no other. Groups no longer ascend with the numbers.
5. **A node's early routes hold in one epoch of the metadata.** A forced recovery reads only committed metadata. If it loses a decision, it restores the split from the replicas, as before.
   Until `Finish`, a member of the parent counts as a lagging replica of the children.
6. **A drop commits in the live shards first,** and then in their parents, so it stops no derivation that it waits for. Fences and lookups of idempotency keys use a map from after their metadata entry, which has the children.
7. **A node that lacks a child answers as its parent would.** While the parent has a majority, the caller waits until its deadline. Otherwise it is refused, a write within 2 s.
8. **The log proof is the last one from before S.** A newer one replaces it only after the replica has applied that proof's log and found no split in it.

No step has a timeout. Intervals only pace retries. Two reports still use 5 s: a split request waits that long for its children before it returns, and the health is yellow instead of red for that long.

Nothing makes a parent refuse a decided split for good. No reindex runs beside a split, and the leader lifts the fence of an aborted one. A restore's fence stops only writes. A joint configuration ends,
and a full disk admits the entry as it does a deletion.

## Cluster version 4

A split that began at version 4 has no `Decide`, also if the version rises meanwhile. It blocks the collection's other splits, its children serve only after `Finish`, and the running hash continues, all as in 0.4.0.
Invariants 6 to 8 need no format. While a node of 0.4.0 runs, `Finish` waits until the local children serve or the shard has no live majority, because that release neither waits for children nor drops them first.

## What still needs the metadata

A node that has a committed early route, while the parent's leader has not even seen the decision, waits for the metadata group. That takes one of the entries above, and the loss of the majority, within one replication of the decision.

## What went wrong

- `Finish` gave the children the index of their first configuration, so their leaders never reported it. After a forced recovery, they kept the lost nodes of the parent's last report and were never repaired.
  One of 150 new seeds showed it. A leader now also reports a configuration whose members differ.
- Once parents were deleted, no node could tell S to one that had missed an ended split, so its linearizable text searches needed the metadata again.
  The answer now has the index of the children's configuration while that still has the founding nodes.

## Options that lost

- **Following a parent with only `Begin`.** A drop, a fence, a lookup and the check of a token would each have to ask every unrouted parent, and a stuck split would still hold the next shard numbers.
- **`Finish` before `Split`.** It needs no early route, but every split then stops its shard if the metadata is lost between one node's `Finish` and the leader's.
