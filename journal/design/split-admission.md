# Admission of a split

## Problem

A split checked no memory, and disk space only if it was automatic, and only on the leader. Once begun, it could not be undone. All its slow work came after the fence, while the shard's requests waited.
[Online splits](online-splits.md) has the steps from the `Split` entry on.

## Steps

P is the size of the parent's files, including those that its memtables will become. A **voter** is one of the parent's configuration.

| Step | Log | Actor | Effect |
|---|---|---|---|
| Check | None | The API's node, or the leader of a large shard | Asks each voter whether it has P bytes of headroom, and memory for two more replicas. It reserves nothing. Without a majority, a request gets 507, 413 or 503 with the node and the resource, and an automatic split is checked again later |
| `Begin` | Metadata | The same node | Reserves two groups and stops the parent's moves, as before. From now on, every check of the replicas' memory counts both children |
| Prepare | None | Each voter, called by the parent's leader | Reserves P, builds the sealed memtables, stores a checkpoint, and links or copies its files into the children's incoming directories |
| `Split` | Parent | Its leader, once a majority is prepared | The fence. It is refused after an `AbortSplit` of the same or later groups |
| `AbortSplit` | Parent | Its leader, if a voter has refused and the others are no majority, or after 60 s | Records the children's first group. It is refused after a `Split` |
| `Abort` | Metadata | The leader, once its replica has applied `AbortSplit` | Removes the split and keeps the cause for the request. The groups count as dropped, so their files are removed |
| Derivation | None | Each voter that holds the reservation | Checkpoints and links only what has changed since Prepare |

## Invariants

1. **The parent's log decides.** For one pair of groups, only the first of `Split` and `AbortSplit` takes effect. `Abort` follows an applied `AbortSplit`, so the metadata never drops a child that exists. No timeout affects safety.
2. **A fenced parent is never aborted, and never waits for admission.** A `Split` that replaces another after a forced recovery is committed at once, because the range has no other way to serve.
3. **A reservation is a function of the state.** The disk reservation belongs to the node's task for the split, which runs while the metadata or the parent has an unfinished one. It ends with an abort, a drop, or the opening of both local children.
   After a restart, the task takes it again. From then on, each child's index counts the output of its pending rewrites of shared files, which it finds by their link counts. The memory reservation is the metadata's record itself.
4. **A voter abstains only if the children do not need it.** One that cannot reserve P after the fence asks the other founders. If a majority without it holds reservations or has the children, it derives nothing, and takes snapshots after it has deleted its parent.
   Otherwise it derives anyway, and asks again in each step. So the loss of a prepared voter, or of its space, costs disk space and not the shard.
5. **Memory binds on every voter.** A snapshot saves no memory, so one voter's refusal for memory refuses the split. Of two concurrent splits, the later one counts the earlier, and not the reverse.
6. **A file with another link frees no bytes.** It is neither garbage nor obsolete for the disk budget, a snapshot that replaces it frees nothing, and its rewrite may not take the reserve that deletions need.
7. **No file is truncated that another group may have open.** `discard_files` truncates only a file that this process has never linked.
8. **A failed link becomes a copy.** Copies take headroom before the fence, and a lack of it is a refusal. A source that is missing is damage only if the parent's checkpoint fails its verification.

## The pause

- While a parent is being prepared, its leader seals the memtable, and delays bulk writes while a sealed memtable waits for its build. So the checkpoint at the fence, and what each child has to index again, is at most about one memtable.
- A request that waits for a splitting shard releases its admission permit, so it gets no other request refused.

## Cluster version 4

0.4.0 has neither the service nor the two abort entries, derives on every founder, and releases a parent only when all replicas of the children are ready. So at version 4:

- Check needs a majority, and no refusal at all. A running voter of 0.4.0 is never called, and counts as a refusal: the request gets 503, and an automatic split waits for the upgrade of that node.
- After `Begin`, whoever proposed it, a new leader prepares the voters that it can. Where version 5 would abort, it commits `Split`, as 0.4.0 does, because an unfinished split would block a drain.
- No voter abstains. Invariants 6 to 8 need no format, and hold on every new node.
