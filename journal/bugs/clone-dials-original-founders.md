# A clone destroyed its original

**Found by** a model that tested the replication core, and wrote none of the code.

**How it showed.** A cluster was cloned by the documented steps, and its founders were replaced. When one of the new nodes restarted, the original quarantined all its disks,
joined the clone, and was green with 50 of 150 documents.

**Cause.** Each start took peers from the bootstrap record and from old metadata. Only moved directories knew that those addresses were the original's. The clone had the
original's cluster id and disk ids, so its watermarks proved a rollback of the original's disks.

**Fix.** Two rules, in `identity`:

- **Addresses** (`addresses.rs`, from version 4 on). The addresses from before a move are sent with the former addresses of each handshake. A former address, or one of the
  bootstrap record, never replaces a known one. For an unknown peer it is used only once the metadata is current.
- **Incarnation** (`incarnation.rs`, from version 5 on). Each moved directory stores a random id, and the moved nodes collect each other's ids while they wait. Nodes without a
  common id refuse each other before they compare watermarks.

The request to a departed first founder now has no recipient, until the answer shows a node without a cluster.

| Other idea | Why not |
|---|---|
| One node proposes an id, and all confirm it | It needs a second founding protocol, with a proposer that may be empty. Every moved node already hears from every other, so their sets of ids intersect |
| Derive the id from the new addresses | Two drills on the same machines would be one incarnation |
| Store the incarnation with each address in the metadata | It would not protect a clone at version 4, as in the drill of an upgrade |
| Never use an original address again | Two nodes that join there at once would never find each other |

**Tests.** `test_clone_that_replaces_a_founder_leaves_its_original_intact`, and `clones.rs` of the crate on simulated hosts, with power losses during a move.

**Cost.** A handshake grows by the original addresses and by one id for each moved node. A directory from before a move can no longer join after it, and must be emptied.

**What remains.** A clone that was made at version 4 has no incarnation, and relies on the first rule, also after its upgrade. Deriving one at the upgrade was not
tried: a member that lacks the original addresses would be refused by its own cluster. If release 0.4.0 made a clone and replaced all of its moved nodes, nothing records the move,
and the clone still contacts the original's first founder.

Founders that are all emptied, and that no other member reaches, still found a second cluster. Their directories, settings and messages equal those of a first start, so only a
separate founding command could tell the two apart.

## What its tester found

A clone was made at version 4, and its founders were replaced. Its new nodes kept contacting the original's first founder, also at version 5. When that founder started on an empty
disk before its peers, it joined the clone. They followed it, and the original lost 100 acknowledged documents.

**Cause.** Version 4 sends the original addresses only as former ones, so a node that joined later could not tell that the cluster had moved.

**Fix.** A cluster that has ever moved contacts no departed founder. The former addresses state the move with the entry `cluster-has-moved`, which release 0.4.0 stores and forwards
like any other. A new field would have needed version 5.

**Test.** `clone_without_founders_does_not_admit_the_emptied_founder_of_its_original`.

## What its tester found next

A clone in which one copy was older than the others never started. That node quarantined its data and was then refused as one of another clone, and the others waited for it.

**Cause.** The start whose disk was rejected still confirmed the directory. That completed the move with ids that no peer had collected, and the new disk kept this incarnation.

**Fix.** A moved directory whose disk is rejected stays moved, and takes part in the move with its new disk.

**Test.** `test_moved_cluster_rebuilds_a_node_whose_copy_is_older_than_the_others`.
