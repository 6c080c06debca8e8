# The loss of a survivor during `recover` can leave no metadata

**Found by** a model that tested [the recovery record](second-recovery-reuses-epoch.md), and wrote none of it.

**Symptom.** The node that kept the metadata was lost 10 to 30 ms after it had become the only voter. In 3 of 6 runs, the next `recover` found no replica of the metadata,
and asked for a backup. That never happened after at most 3 ms, or after 200 ms. Release b27c869 does so too, in 5 of 5 runs with syncs of 200 ms on the remaining node.

**Cause,** inferred from their replica counts. The other nodes delete their replicas of the earlier epoch before the snapshot of the new one has arrived.

**Fix and test.** See [the rule for forced recoveries](rule-recovery.md).
