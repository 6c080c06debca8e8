# A node that had missed the upgrade answered 400

**Found by** the simulator, in 2 of 1,300 upgrades, once a model had made it reject a 400 of the feed after the upgrade.

**How it showed.** "The change feed needs cluster version 2", after the rise to version 3 had returned.

**Cause.** Without the metadata group, a [shard confirmed](answers-from-outdated-metadata.md) that a request is invalid. A shard confirms
the collection's settings, but not the cluster version.

**Fix.** Below the latest version, only the metadata group confirms such an error.

**Test.** `a_node_that_missed_the_upgrade_refuses_nothing_as_invalid_for_its_version`.

**Cost.** At an earlier version and without a metadata majority, an invalid request ends as `no_quorum` at its deadline.

**Independent test.** A model that did not write the fix cut off a node at version 1. Its feed and a filter with `$id` were `no_quorum`, and no 400.
