# Health was green while one disk held the only vote on the metadata

**Found by** the model that fixed the start, when a reproduction's set-up failed now and then.

**Symptom.** A one-node cluster grew to three, became green, and lost its founder's disk at once. In 4 of 12 runs the metadata needed a forced recovery.

**Cause.** Health compared the voters with the group's target, which follows a join by up to 100 ms, and ignored the old half of a joint configuration.

**Fix.** Both halves must have as many voters as are planned.

**Test.** `grown_cluster_is_green_only_once_its_metadata_has_three_voters`.

**Cost.** Health is yellow for a moment longer when a group grows.

**Independent test.** A model that did not write the fix killed the founder at the instant of green health, and found [a remaining
gap](green-before-followers-know-voters.md).
