# A forced recovery destroys nothing before it has finished

**Problem.** Models that tested `recover` found four bugs. In each, the recovery gave up state that a fault then made necessary.

| Bug | What was given up | Test, which fails on 0.3.0 |
|---|---|---|
| [A lost survivor left no metadata](lost-survivor-leaves-no-metadata.md) | The other nodes' replicas | `test_metadata_is_recoverable_if_its_survivor_is_lost_during_a_recovery`, at 2 of 3 delays |
| [A shard stayed on a removed node](recovered-shard-stays-on-removed-node.md) | That node's membership | `test_members_take_over_the_shards_that_a_recovery_keeps_on_a_removed_node` |
| [A repetition omitted a shard](recovery-refuses-drained-lost-node.md) | The steps that had run | `test_repeated_recover_names_the_shards_of_a_lost_response` |
| A record of version 2 stayed in memory | The reserved epochs | `test_record_of_a_recovery_at_version_2_is_written_when_the_version_rises` |

The last one ended with the service below version 3: the record is now written at every version. The alternatives below were rejected by reading, and none was built.

## Superseded replicas

A replica that learns of a later epoch halts, and keeps its log and files. A node of the new epoch fetches its snapshot beside them, and one WAL record
replaces the replica. Any other node deletes it once a majority of the target's nodes votes in the new epoch. The messages `Halt` and `Removed` existed already.

| Alternative | Why not |
|---|---|
| Keep the replica after its own node has the snapshot, until the majority | A disk would hold two replicas of one group. The snapshot is the state that the operator chose |
| Let it run until it is replaced | Lost nodes that return as a majority would acknowledge writes |
| Move its files to a quarantine | Its log is in the shared WAL, and the planner could not keep it |

**Cost.** A node needs space for both copies during the transfer. If the snapshot does not fit, it deletes the superseded replica as before, since the group
could otherwise never regain its redundancy. That path has no test. A purge fails while a superseded replica remains. If one is kept, the report says that all versions may be lost.

## The stored plan

Every running node stores the steps before they run, by their group and the epoch that they end. A step has run if its group has a later epoch, so no write follows a step,
and none can be lost. A last write marks the plan as finished. Later reports name it in `previous_groups`, because the last response can be lost too.

A new plan at first replaced the finished one. In seed 57030196 (`--reindex --upgrade`), a recovery finished and lost its response, a power loss then made one more shard need
a recovery, and the first attempt at that one stored its plan and failed. The repetition's report lacked the shards that the first recovery had emptied. Carrying only the last
finished plan would fail in the same way after two lost responses, so a plan now carries the steps of all its predecessors, for the groups that still exist.

Replaying the stored steps was rejected: after an abandoned attempt, the lost nodes can return and accept writes, and the stored choice would then be an outdated replica.
The remaining steps are planned again instead. A repetition can therefore choose another node while the first one is still verifying its files, and by reading, both could
begin the same epoch. An epoch is now above those reserved for any other disk, not only for a lost one.

**Cost and limit.** Each plan takes one more call per node, and a recovery one or two more writes of the file. A node whose write fails or takes over 1 s answers with the plan
in its memory, so that one disk cannot prevent a recovery.

## A removed node

The plan makes such a node a draining member again, and the ordinary drain moves its shards. Until the plan is finished, the node does not exit. Exempting the leader from the check
that blocked its learners was rejected: it would also have needed the metadata, the health survey and a rule for its exit, all of which a member has.

## Tests

Two simulator scenarios cut the survivor's power 0 to 256 ms after the metadata's step and after the shard's, 18 times with the loss of its disk and 6 times without. They were
not run on the old code. Random runs interrupt 70% of their recoveries, discard that response, and require the last report to name every new epoch. 1,300 new seeds
passed, with 90 recoveries, 58 power losses and 6 lost survivors.

## Independent check

A model that wrote none of the code recorded the writes and the keyed reads of 12 clusters of five nodes, four of them upgraded from 0.3.0 under that load. Each lost three disks. Its
recovery then met the loss or a restart of survivors, or a drain. Eleven histories kept every promise: no write at or below the reported version was lost, no version was reused, and no
revoked or unconfirmed key worked.

In the twelfth, a node that had been drained while it was down held the last copy of two shards. `recover` suggests `source_node` for those, but the node learned of its removal as soon as the
metadata had a leader, and deleted them. A removed node now asks the members for their replicas, and leaves only if each of its shards has one that is as new. All 12 histories pass with that, once
the check also follows the suggestion.

A drained node that was killed between writing its marker and deleting its data kept the data for good. It now records the due deletion before the marker. Quarantined directories stay,
because one may be a last copy or belong to another cluster.
