# A bulk line that its shard had rejected was reported as `no_quorum`

**Found by** the simulator, in 2 of 1,600 seeds that a model ran.

**How it showed.** Of two lines in one log entry, one had `version_conflict` and the other `no_quorum`.

**Cause.** If another shard timed out, only a successful line [confirmed](answers-from-outdated-metadata.md) the settings by which a line is invalid.

**Fix.** A `version_conflict` or `not_found` confirms them too, because only a shard returns those.

**Test.** `a_line_that_failed_in_its_shard_confirms_the_invalid_ones`.

**Cost.** None.

**Independent test.** A model that did not write the fix paused one shard's node. The other shards' lines were `version_conflict`, and an invalid line was reported as such.
