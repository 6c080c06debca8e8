# A splitting shard stops without a metadata majority

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** The metadata group lost its majority just after a split had begun. The shard's three nodes ran, but its reads and writes got `no_quorum`.

**Cause,** from reading. The fenced parent answers `Dropped` without naming its children, and only the metadata group can route requests to them.

**Open:** no fix has been tried yet.

**Test.** `test_splitting_shard_serves_without_a_metadata_majority`, an expected failure.
