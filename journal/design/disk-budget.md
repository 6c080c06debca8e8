# The disk budget

## Problem

A load filled three 500 MiB disks with 240 MiB of WAL and 250 MiB of index files. Deletes, purges and the drop were then refused
like any other entry. Five parts had their own ideas of space: the WAL's fixed limits, the full-disk threshold, large builds, the
combined index, and snapshots, which had none. On a large disk, 1M documents took 1,068 MiB of index files after their load, and the
directory peaked at 1,644 MiB during the load and at 2,369 MiB during as many overwrites.

## Design

`runtime::DiskBudget` subtracts from the free space what accepted writes will still take, and a reserve: the largest rewrite and
three margins. [data-directory.md](../../docs/data-directory.md#a-full-disk) has the levels.

- Back pressure is one bit in every Raft frame. Leaders heed it from live members only, and for bulk entries only. It depends on
  space alone, so on a large disk a slow follower does not set the pace of a load.
- The merge policy is unchanged. It allows a third of garbage, which alone exceeds the goal of 1.3, but a lower threshold would cost
  every cluster write amplification. A node that is short of space proposes the existing purge entry instead, one shard at a time.
- A merge of more than 1/12 of the disk is written as several files, as one that exceeds the memory budget is. The logical segments
  stay a function of the log. A cap in the policy was not built: it would have slowed searches of few shards on large disks too.
- A full follower cannot skip the puts in its log to reach the deletes behind them. It stops storing entries while it still has its
  reserve, and takes a snapshot once that frees space. Discarding its replica instead would leave acknowledged writes on one node.

## Measurements

Three nodes with `--cores 2` on tmpfs, 12 shards, and 8 clients with batches of 1,000 documents of 80 words and 64 dimensions. One
run each, on a busy machine. The 610,000 documents take 773 MiB after a purge, so the 1,000 MiB disks are 1.29 times the live data.

| Phase | Peak use | Time | Segments written | Lines refused with 429 | With 507 |
|---|---:|---:|---:|---:|---:|
| Load | 952 MiB | 58 s | 3.7 GB | 30,224 | 0 |
| As many random overwrites | 984 MiB | 227 s | 21 GB | 245,214 | 0 |

Refused lines were retried during a phase's first 200 s. The data fits, but overwrites then write it 26 times, against twice on a
large disk. An earlier build also loaded and overwrote one shard of 752 MiB without a 507; six batches ended as `outcome_unknown`.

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
- A rewrite could use the last margins only on a full disk, so overwrites at 1.3 times got 507 for half of their lines. Allowing it
  whenever bulk writes wait used up the reserve while writes were in flight. It now waits for 500 ms without any job.
- Further seeds of the 6 MB scenarios found four more ways to lose the reserve. One full replica let small bulk entries past the back
  pressure of the others. A follower's allowance was renewed whenever its level flapped. A failed checkpoint forgot the files that it
  would have freed. And checkpoints that free nothing took the space of those that do.
- A full leader refused writes for up to one tick before it handed over, in about 1 of 500 seeds. It now accepts them while a majority
  has space.
- In 3 of 201 seeds, a full follower never recovered. Its log had used the reserve, so it received no deletions, and no snapshot fitted beside
  the files that it would replace. A larger reserve would only move that point. The follower now discards one replica's files once a majority has
  committed more than it holds, and keeps its log and vote like a damaged replica. None of the 201 seeds fails since.
