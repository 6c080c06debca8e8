# Damage with one or two replicas

## Problem

Repair assumed a healthy majority. Tests with two replicas showed that a damaged *segment* needs nothing new: the replica keeps
its log and its vote, and fetches the file. A damaged block of the *log* costs the node its disk id, and so the group one of its
two votes, until an operator ran a forced recovery. With one replica, any damaged block stopped the shard, and with it every search
of the collection, even if only the scrub had read that block.

## Two replicas

Every quorum of two voters has both, so the survivor has every committed entry. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Run the forced recovery automatically | It starts an epoch, which invalidates tokens although nothing was lost, and acknowledges writes with one copy |
| The survivor commits `{A, B}` → `{A, B'}` in one step | Safe, but `B'` is created by a leader's heartbeat, and a leader that steps down first needs the vote of `B'` |
| Fake the lost replica's acknowledgements | Its progress is then wrong if the old disk returns |
| **The survivor counts the lost voter as agreeing, for elections and commits only** | The usual steps follow: learner, joint configuration, new pair. Proposals and reads still need a real quorum |

"Lost" means that the node is live with another disk id. A node that is merely down proves nothing to wait for less: going on
without it would acknowledge writes with one copy. The rule also covers the metadata group of a cluster of two nodes.

**Wrong guess:** that an old copy which no peer can expose was an acceptable price. The independent check restored one of two nodes with `cp` and
emptied the other: health was green, and 50 of 100 acknowledged documents were gone. The empty peer had "confirmed" the copy. Now a copy whose only
peer has had several disks is no survivor, also after restarts. With three nodes, the same faults stop the metadata group. A rollback in place still
cannot be told from a restart.

The simulator now damages, wipes and rolls back disks under two replicas too. Its first run failed a seed by stopping one of the two
nodes for good, which no rule can survive; that fault still needs three replicas. A longer run found the first rule too narrow: it left out a lost voter that
is also in the other half of a joint configuration. The rule now applies to each half by itself. One seed in 500 then showed that the new replica
can have the longest log, so it must also recognize its own node's former disk as lost.

## One replica

| Option | Verdict |
|---|---|
| Keep serving what verifies | Searches that need the block fail for good, and the first merge or write that needs it stops the shard anyway |
| Drop the documents of the block | It loses acknowledged writes silently, and a block of postings belongs to no single document |
| Search for the flipped bit by its checksum | Disks fail by sector |
| **One parity block per 128 blocks** | Every request is answered, and the block is rewritten. It adds 0.8% and up to 8 KiB to a file |

Only collections with one replica pay, since a peer is the better source. A reconstructed block must have its stored checksum, so two
damaged blocks in one stripe are an error as before. Damaged checksums are recomputed and compared with the content hash. The scrub
rewrites the tail of an open file from memory.

Not covered: the log, and before version 5 [the directory in the last block](../bugs/last-block-stops-only-replica.md) of a file that is not open.

## A false alarm that the changed timing exposed

One seed reported `wal_growing` forever on an idle cluster. The log's oldest segment held one batch of more than twice the retained
size, whose last record was needed. The check now leaves out the oldest segment, which no checkpoint could release.
