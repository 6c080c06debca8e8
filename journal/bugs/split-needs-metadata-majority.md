# A splitting shard stops without a metadata majority

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** The metadata group lost its majority just after a split had begun. The shard's three nodes ran, but its reads and writes got `no_quorum`.

**Cause.** The fenced parent answers `Dropped` without naming its children, and only the metadata group can route requests to them.

**Fix.** From version 5, the metadata decides a split before the parent commits it, and each node may then route to the children by itself. One that has missed the decision asks the collection's nodes.
See [the handover](../design/split-handover.md).

**Cost.** A split takes one more metadata entry, before requests begin to wait. A node that has missed the decision first waits up to 0.6 s for the metadata group.

**Test.** `test_splitting_shard_serves_without_a_metadata_majority`, and in the simulator `shard_serves_without_a_metadata_majority_from_each_step_of_its_split` and `node_that_missed_two_splits_follows_them_without_a_metadata_majority`.
