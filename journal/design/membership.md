# Membership changes and forced recovery

## Problem

Replicas move when nodes join, drain, die or come back with another disk. A move must never reduce redundancy, and must
survive a change of either leader: the shard's or the metadata group's.

## Who runs a move

| Option | Outcome |
|---|---|
| The metadata leader sends each step | It needs durable progress per move, and a wiped metadata voter could not be replaced by the same code |
| The metadata holds a target, and each group's leader derives the next step | Chosen. The step is a pure function of the configuration, the target and the peers' disk ids |

Replacing a lost disk is then no special case: the node's replica has the wrong disk, so the node lacks one.

Single-server changes would need no joint state, but a replacement would pass through four voters, two of them in one
zone, or through two. So voters change in one joint step, after the learners are ready. The first version waited for every
node of the target. After a forced recovery that left one voter until all lost nodes were replaced, so available learners
are now promoted when no voter is removed.

An entry holds the whole next configuration, not a difference. That also keeps bytes from peers away from the library's
protobuf parser.

## Deleting a removed replica

Telling a replica to delete itself when its removal commits is too early. If the leader dies then, the others may still be
in the joint configuration and need its vote. So a replica without a leader asks, and only a leader answers, once a
majority knows of the removal. I took the commit index in heartbeat responses as proof of that. The simulator showed that
it is not: the index was only in memory, and a power loss left a group stuck for good. The leader now commits one more
entry first, whose record carries the commit index.

A deleted replica leaves a tombstone. Otherwise a repeated creation, or a stale leader, could bring its id back without its
votes.

## Forced recovery

| Option | Outcome |
|---|---|
| An offline tool that edits a data directory | The operator must compare logs by hand, for hundreds of shards |
| Removing the lost voters from the configuration | Indexes of lost writes are used again, so an old token passes falsely |
| An online command that starts a new epoch | Chosen |

The survivor applies its whole log, since any entry may have been acknowledged, and checkpoints. That checkpoint is then
recorded at index `epoch << 40` with a new replica id as the only voter. Everything after that is an ordinary move. The
command works without the metadata group, and refuses to run while a node neither answers nor is declared lost.

## Divergence

Each heartbeat and response carries the sender's committed index and term, so a contradiction halts the group within a
tick. Comparing against the leader's uncommitted log would detect it slightly earlier, but a deposed leader's log may
rightly differ. An idle group writes its commit index after one tick; otherwise a restarted node would forget that its
last entries were committed, and they would be overwritten silently.
