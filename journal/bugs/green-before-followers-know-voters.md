# Health was green before the followers knew the new voters

**Found by** a model that tested the fixes of forced recovery and of starts, and then wrote this fix.

**Symptom.** A one-node cluster grew to three, and its founder was killed at the instant of green health. In 2 of about 45 runs the
metadata needed a forced recovery.

**Cause.** Health used the leader's configuration. The followers were still in the joint one, which needs the founder.

**Fix.** A higher voter count is confirmed like a [repair](green-before-repair-is-durable.md). None of 80 runs failed afterwards.

**Test.** `grown_cluster_is_green_only_once_its_metadata_has_three_voters` also requires a durable configuration.

**Cost.** In a group that has grown, green comes about two ticks later.

**Independent test.** A model that did not write the fix only reran the finder's script, which passed 25 times.
