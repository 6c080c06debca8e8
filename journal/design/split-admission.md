# Admission of a split

## Problem

A split checked no memory, and disk space only if it was automatic, and only on the leader. Once begun, it could not be undone. All its slow work came after the fence, while the shard's requests waited.
[The handover](split-handover.md) has the steps from `Decide` on.

## Steps

P is the size of a rewrite of the parent's documents. A **voter** is one of the parent's configuration.

| Step | Log | Actor | Effect |
|---|---|---|---|
| Check | None | The API's node, or the leader of a large shard | Asks each voter whether it has P bytes of headroom, and memory for two more replicas. It reserves nothing. Without a majority, a request gets 507, 413 or 503 with the nodes and the causes. An automatic split logs them once, and is checked again |
| `Begin` | Metadata | The same node | Reserves two groups and stops the parent's moves. From now on, every check of the replicas' memory counts both children |
| Prepare | None | Each voter, once its catalog or its leader shows the split | Reserves P. From 4 MiB on, it also waits for the builds of sealed memtables, computes the routing keys, stores a checkpoint, and links or copies its files for both children |
| `Decide` | Metadata | The parent's leader, once a majority is prepared | Makes the split final. The leader first gives other healthy voters up to 5 s |
| `Abort` | Metadata | The parent's leader, once no majority can be prepared | Removes the split, and keeps the cause for the request. The groups count as dropped, so their files are removed |

A voter cannot be prepared if it is down or has refused, or if it is still working and has a hung or full disk, or is being drained. No timeout aborts a split.

## Invariants

1. **The metadata takes the first of `Decide` and `Abort`.** The parent is fenced only after `Decide`, so an abort never meets a child.
2. **A fenced parent never waits for admission.** A split that replaces another after a forced recovery is decided at once, because the range has no other way to serve.
3. **A reservation is a function of the state.** The disk reservation belongs to the node's task for the split, so it ends with an abort, a drop or the parent's removal, and a restart takes it again.
   Once both local children are open, each index instead counts the output of its pending rewrites of shared files, which it finds by their link counts. The memory reservation is the metadata's record itself.
4. **A voter abstains only if the children do not need it.** One that cannot reserve P after the fence asks the other founders. If a majority without it holds reservations or has the children, it derives nothing, and takes snapshots.
   Otherwise it derives anyway, and it asks again in each step. So the loss of a prepared voter costs disk space and not the shard.
5. **Memory binds on every voter that answers.** A snapshot saves no memory. Of two concurrent splits, the later one counts the earlier, and not the reverse.
6. **A file with another link frees no bytes.** It is neither garbage nor obsolete for the disk budget, a snapshot that replaces it counts as growth, and its rewrite leaves the reserve that deletions need.
7. **No file is truncated.** A replica that discards its files closes them instead.
8. **A failed link becomes a copy.** Before the fence, copies take headroom, and a lack of it is a refusal. A source that cannot be read is damage only if the parent's checkpoint fails its verification.

The links of Prepare can outlive a file that the parent merges away. They hold at most the parent's size at that time, which the unused reservation covers until the fence. A purge discards them.

## The pause

Timestamps in a development build showed where the children's opening went, for 1.1 million small documents on one core per node:

| Cause | Before | Change |
|---|---|---|
| During a bulk load, each child indexed 16 sealed memtables again | 1.8 s, after a checkpoint of 0.6 s | From `Begin` on, the leader offers no bulk write while a sealed memtable waits. Single writes and deletions pass |
| Each child hashed every id | 0.65 to 0.73 s at 70% load | The parent computes the routing keys, 16 bytes per row, and the children find them in a cache |
| Waiting requests held their admission permits | | A request that has waited 100 ms for a split releases its permit |

### Measurements

Three nodes had one core each, which they shared with a Python client and with compilers. The documents had 8 dimensions and 3 words. The earlier code ran as a release build, and this one as a development build.

| Load | Before | After |
|---|---|---|
| Bulk load of 1.4M documents: longest gap between two responses at the split | 3.0 s. With only the checkpoint before the fence, 2.8 and 3.4 s | 0.8 s in one run, as at its other merges |
| 1.1M documents, 70% of the searches that 24 clients achieve, a cut inside a tenant: failed requests | 112 | 17, 89 and over 100 |
| The same with five equal tenants, and a cut between two | 94 | 108 and 103 |

So the target that no request fails at 70% load is missed. The children opened in 0.25 to 0.35 s instead of 0.9 s. For about another second, the threads that fill the block cache and the rewrites then took most of the CPU time.

## Cluster version 4

0.4.0 has neither the service nor `Abort`, derives on every founder, and releases a parent only when all replicas of the children are ready. So at version 4:

- Check needs a majority, and no running voter without space. A running voter of 0.4.0 is never called, and counts as a refusal: the request gets 503, and an automatic split waits for that node's upgrade.
- After `Begin`, whoever proposed it, a new leader prepares the voters that it can. Where version 5 would abort, it commits `Split`, as 0.4.0 does, because an unfinished split would block a drain.
- No voter abstains. Invariants 6 to 8 need no format, and hold on every new node.

## Options that lost

- **An abort in the parent's log.** It was the first design. A review on paper showed that a leader's `Decide` could commit beside its successor's abort, and leave a routed range without a `Split`.
- **An abort after 60 s.** A large shard on a slow disk would prepare and abort forever.
- **An abort for a slow disk.** A test on a busy machine showed that it refused ordinary splits.
- **Preparing only what the local catalog has.** A scenario in which the followers lack the metadata showed that the split then waited for them.
- **Truncating a file that no other directory links.** A sibling's view may still read it. Tracking those readers would have left a discarded replica's own view holding the space.
