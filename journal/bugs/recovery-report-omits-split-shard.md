# The report of a recovery omitted a shard that was split at once

**Found by** the simulator, in seed 55200162 of `--split --reindex --chunks --routing tenant`. No release had this bug.

**How it showed.** An interrupted recovery gave a shard a new epoch. Its pending split then went on, and the repeated request did not report the shard, although it may have lost writes.

**Cause.** A stored step counts as run if a replica or the metadata shows a later epoch of its group. The parent was deleted before it had reported its epoch.

**Fix.** The decision of a split records the parent's epoch in its placement.

**Test.** `decision_records_the_epoch_of_its_parent`, which checks only the metadata. With the fix, the seed takes the same steps and reports the shard. Three attempts at a scenario passed without the fix too, and were not kept.
