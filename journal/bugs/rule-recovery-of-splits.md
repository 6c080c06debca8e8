# A forced recovery destroyed healthy shards that were splitting

The recovery was written for a fixed set of shards. It took a child without a majority of *replicas* for lost, a retired shard for a lost reindex, and only
a direct parent for a copy. It also raced with the splits that the nodes continue by themselves.

| Bug | Fix |
|---|---|
| [It forced the children of a running split](recovery-forces-children-of-running-split.md) | A voter that can still derive its replica counts. A step runs only if a second plan decides the same |
| [It deleted children that had kept their majority](recovery-drops-healthy-children.md) | No group is allocated, and no node advances a split, until the recovery of the metadata has finished |
| [It emptied a parent that the dry run had kept](recovery-discards-parent-of-lost-split.md) | A replica reports its split, from which the recovery restores it |
| [It emptied grandchildren without a question](recovery-empties-grandchildren.md) | All ancestors count. `source_node` revives a shard from one |
| [It failed if nothing was left of an earlier split](recovery-fails-on-lost-split.md) | Descriptors have the ancestry, and a substitute fills a gap |

## Decisions

- **A founder that has applied the split is a lagging replica.** It is used without a question, because otherwise the result would depend on whether its derivation or the plan came first.
  Any other copy of an ancestor needs `source_node`.
- **A revived shard is a derived one.** Its first checkpoint is the ancestor's, with a split record of no shard, so it trims itself when it opens. Release 0.4.0 opens that too, so it needs no new format.
- **An ancestor that a skipped child needs gets no step,** unless the step keeps its documents. Its new epoch would tell the removed replica to delete itself.
- **A retired shard whose reindex is lost is a last copy too.** It used to start empty, and now needs the same choice.
- **The step is confirmed by a second plan, not by its node.** A node that refused while its replica has a leader would also refuse when the leader is a node that was named as lost.
- **The descriptor has only the ancestry.** The whole list of splits would make a substitute unnecessary, but grows with the square of their number, and splits of version 4 need the substitute anyway.
- **At version 4, only the proposer refuses an allocation,** because the result of an entry may not change. A proposal that is in flight across the recovery can still pass there. From version 5, the apply refuses it too.
- **Two fields of `Progress` are sent at version 4.** Release 0.4.0 skips them, and nothing stores them. The kept metadata's version may be outdated, so it could not decide this.

Found by reading, and fixed: a parent whose recovery had lost the release kept its documents and failed every purge; a recovery could apply an uncommitted split whose cut the metadata contradicts;
and a child's replica could count as superseded under its sibling's later epoch. No test aims at these three.

## Cost

Each round of steps asks all nodes for their replicas once more. After an interrupted recovery of the metadata, splits pause and creations get a 503 until it is repeated.
A descriptor grows by one entry for each ancestor.

## The simulator

Its check of a forced recovery returned success as soon as the report mentioned a parent. It now confirms on the disks that the skipped child has no replica, repeats the request with
`source_node` or `damaged_nodes`, and finishes all checks. It also sends the parent's token to each child.

## What its tester found

- [The advised `source_node` discarded newer replicas of other shards.](source-node-discards-newer-replicas.md)
- [A recovery deleted the copy that it had promised to leave for a skipped child.](recovery-deletes-copy-of-skipped-child.md)
- [The report kept a step that never ran.](recovery-reports-step-that-never-ran.md)

## What remains

- A retry from before a reindex applied again if a recovery had emptied its old shard. That was [fixed later](retry-after-recovery-of-replaced-shard.md).
- A superseded replica is still deleted first if its successor does not fit beside it. The new epoch has a verified copy by then, so it is not the last one.
