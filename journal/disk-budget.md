# The disk budget

## Problem

A load filled three 500 MiB disks with 240 MiB of WAL and 250 MiB of index files. Deletes, purges and the drop were then refused
like any other entry. Five parts had their own ideas of space: the WAL's fixed limits, the full-disk threshold, large builds, the
combined index, and snapshots, which had none. On a large disk, 1M documents took 1,068 MiB of index files after their load, and the
directory peaked at 1,644 MiB during the load and at 2,369 MiB during as many overwrites.

## Design

`runtime::DiskBudget` subtracts from the free space what accepted writes will still take, and a reserve: the largest rewrite and
three margins. [data-directory.md](../docs/data-directory.md#a-full-disk) has the levels.

- Back pressure is one bit in every Raft frame. Leaders heed it from live members only, and for bulk entries only. It depends on
  space alone, so on a large disk a slow follower does not set the pace of a load.
- The merge policy is unchanged. It allows a third of garbage, which alone exceeds the goal of 1.3, but a lower threshold would cost
  every cluster write amplification. A node that is short of space proposes the existing purge entry instead, one shard at a time.
- A merge of more than 1/12 of the disk is written as several files, as one that exceeds the memory budget is. The logical segments
  stay a function of the log. A cap in the policy was not built: it would have slowed searches of few shards on large disks too.
- A full follower cannot skip the puts in its log to reach the deletes behind them. It stops storing entries while it still has its
  reserve, and takes a snapshot once that frees space. Discarding its replica instead would leave acknowledged writes on one node.

## Measurements

RESULTS

## What failed

- Deletes passed the full disk but not the build backlog, and stopped after 109,193 documents. They are now exempt from both.
- The simulator found a deadlock with 2.2 MB of replaced files on a 6 MB disk. A queued WAL batch did not fit, and the checkpoint
  records that would have freed the files were behind it. Queued records now count as used space, and a pass rewrites old entries
  only up to 1/16 of the free space.
- "Less than one margin free" meant full at once. Merges and checkpoints reach that for moments, and a load that fitted got 507. A
  disk is now full only if what can be freed is not enough, or nothing frees it.
- Rewrites were triggered by low headroom, which a running rewrite itself causes: 1M overwrites on a 1,388 MiB disk wrote 14.5 GB of
  segments, against 2.4 GB on a large disk. Space that is about to return now counts as free for this decision. The gain of that
  change alone was not measured.
- The reserve file was released whole at the first failed write, where a program that keeps writing would take it. Each write now
  releases only what it needs.
