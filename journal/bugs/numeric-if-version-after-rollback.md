# A numeric `if_version` matched another write after a rollback

**Found by** a model that ran the journal's known limits, and wrote none of the code.

**How it showed.** All directories returned to a copy, and a new write got the version of a lost one. A write with the lost version as its condition overwrote it. The lost write's token is refused.

**Cause.** A version is a log index, and a rollback repeats those.

**What no check can fix.** Take two runs that are equal from the copy on. In one, the cluster was merely stopped at the copy. In the other, it went on, and its disks then returned to a block-level snapshot.
Both have the same bytes on every disk, and get the same request: in the first from a client that has read version 20, and in the second from one that has read the lost version 20.
Refusing it in the second run refuses it in the first. Copied files, however, have other inodes.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Accept only tokens as conditions | It breaks nearly every program that has conditions |
| Refuse numbers above the copy's last index | The end of the lost log is unknown, so every later condition would be refused |
| A new epoch, as in a forced recovery | It restarts each group from one replica, copies all files, and expires tokens and cursors. A second start on the copy gets the same epoch |
| An offset between the log index and the version | The feed, the votes, the exports and the tokens all rely on their equality |
| A jump by the clock | An epoch's 2^39 free indexes allow only about 550 entries per second for 30 years |
| **A random jump of the log index within the epoch** | Tokens and feed cursors stay valid, and nothing outside `multiraft` changes |

## The jump

A node that starts on copied files records that in its identity files, and its replicas say so in their votes. Writes can have been lost only if a majority is on copies, so every election then has such a vote.
The winner's first entry is a jump, and it appends no command after it. Each replica that has applied the jump takes a checkpoint, and installs that at the target index as if it were a snapshot.
A replica that has missed the jump gets an ordinary snapshot. The target's term is 65,536 elections higher, so that no leader of the old numbering outranks it.

A replica stops reporting the copy once it has followed a leader that needed no jump, or has committed a jump of a later term. So the copy of a single node beside a running leader causes none.

The distance is between 1/256 and 3/256 of the epoch's remaining indexes. That exceeds any lost log below 4 billion entries, and leaves room for hundreds of jumps.
Two starts on one copy give a document the same version about once in 8 billion.

**A wrong guess.** At first, a replica with committed entries at skipped indexes accepted the snapshot, since leaders append empty entries after a jump. The simulator's check `divergence` then failed in 3 of 520 seeds:
those entries were lost writes. Now only a replica that has the jump itself may have entries there.

**A false halt.** Replicas install the target at different times. The first one's term deposes the leader, and two slower ones can then elect each other and commit an empty entry
at a low index, in a term above the target's. The heartbeats took those two positions for a divergence, and halted the group in 4 of about 1,300 combined seeds. Positions that a jump may
separate are no longer compared; a real divergence across a jump shows in the snapshot's term history. `slow_checkpoints_of_a_majority_during_a_jump_halt_no_replica` failed before.

**Cost.** One checkpoint and one more election for each shard, during which its writes wait. A move of a whole cluster pays that too, since it cannot be told from a rollback. It needs cluster version 6.

**Tests.** `test_version_of_a_lost_write_matches_no_other_write` was an expected failure. `multiraft/tests/cluster/copies.rs` cuts the power during jumps, and half of the simulator's rollbacks of all disks now copy the files.
