# A short deadline on a healthy cluster got `no_quorum`

**Found by** two models that recorded histories under load, and wrote none of the code.

**How it showed.** 4 of 68,000 linearizable text searches with a timeout of 20 ms named a missing majority of the metadata group. Writes with a short timeout named one of their shard.

**Cause.** Every failed read of the metadata, and every call to a leader that ended at its deadline, was described as a missing majority.

**Fix.** One function describes a failed read of the metadata. It names a missing majority only if the node sees none, or no leader, and otherwise answers `overloaded`. So does a write whose deadline passes on the way to a leader with a live majority.

The simulator's new `cause` check compares these errors with the state of the nodes. It showed one more fault at seeds 110 and 163: a fenced request gave up after 0.5 s if the metadata group was slow, although its deadline was later. It now waits.

**Test.** `short_deadline_on_a_healthy_cluster_names_no_missing_majority`.

**Cost.** None measured.
