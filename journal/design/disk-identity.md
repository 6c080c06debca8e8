# Empty, old and damaged disks

## Problem

Raft assumes that a replica remembers its votes and the entries that it acknowledged. A replaced disk, a restored backup or
a damaged log breaks that. In a prototype on `raft-rs`, an empty replica that kept its id and voted lost committed
entries. The node's usual command line has to be safe in all these cases, and a restart of the whole cluster must not need
an operator.

## Options

| Rule | Counter-example |
|---|---|
| A random id per directory | An old copy has the same id |
| A boot counter | It misses a snapshot from the same boot, and a few restarts of the copy overtake it |
| Keep the id, but abstain until caught up | A deposed leader can supply the catch-up, a forgotten vote is cast again, and old acknowledgements still count |
| Every restart waits for a leader | A restart of all nodes deadlocks |
| **Boot history and watermarks** | Chosen |

A disk stores the random id of each boot and the last log sequence of that boot. Each Raft frame carries the sender's boot
and synced sequence (24 bytes with the recipient's boot), and peers store it. A watermark that is not inside the disk's own
history proves a loss, however often the copy has been restarted or written to since. The disk then takes a new id, so
that Raft sees one replica crash for good and another join.

Both sides of a handshake make the comparison. If only the restarted node did, its peer would store the new boot and
overwrite the evidence, and a crash before the node had acted would hide the rollback.

One case cannot be detected by any protocol: A and B commit an entry, A stops, and B restarts from before it. To B and C
that is an ordinary restart, after which they must elect a leader. When A returns, B's disk is rejected, and a shard whose
logs have diverged halts. A copy made with file tools has new inodes, and is made to wait for every member instead.

## When watermarks become durable

| Option | Cost |
|---|---|
| Before each frame is processed | A second sync on the path of every write |
| On a timer alone | 2 syncs per period under load, and a window of one period |
| **In the next log batch, and on a timer while the log is idle** | No extra sync under load; the window is one batch, or 0.5 s when idle |

The timer writes the identity files, not the log. A log batch would advance the node's own watermark, which its peers would
store in a batch of their own, and an idle cluster would never stop syncing. A test checks that it does stop.

The identity is two files that are overwritten in turn. The usual write and rename needs free space, so a node could not
restart on a full disk, and one flipped bit would lose the identity.

## Founding

| Rule | Counter-example |
|---|---|
| A majority of empty founders founds | A wiped node and one that never started form a second cluster |
| Each founder derives the genesis from the disk ids that it saw | A wipe between two founders' polls gives two results |
| One proposer, no confirmation | A and B run and are both wiped before C has stored anything; all three are empty again |
| **One proposer, all founders store, then confirm** | Chosen |

That still lets a sole founder found again after a wipe, although other nodes have joined it. Members greet a missing peer
every 200 ms, so the proposer listens for 500 ms first. Every new cluster pays that once.

## Bugs found

A crash at every disk operation of the first start lost a whole data directory. The process was killed after `mkdir` and
before the sync of the parent; the next one saw an existing directory and did not sync either; a power loss then removed
it. Every start now syncs all ancestors.

A copied directory waited forever for a node that had just been drained (2 of 10,000 simulator seeds). It asked each peer
for its members only once, and peers forgot a drained node only after 30 s, or never if they restarted in between. It now
keeps asking, and peers name the nodes that have left.

A test on real processes damaged the three logs in turn, each time waiting until all replicas were `ready`, and the cluster
stopped serving. A rebuilt replica was `ready` once it had caught up as a learner, while the old disk still counted as a voter.
Now it is `ready` only as a voter, a node's readiness waits for the same in the metadata group, and a replica writes its
commit index as soon as a configuration takes effect, instead of up to 100 ms later.

A review of the Raft driver found that a disk which returned intact after an empty one could receive a heartbeat meant for
the empty disk's learner, and delete its own replica, which still voted. Messages now wait until the peer's disk is known.
