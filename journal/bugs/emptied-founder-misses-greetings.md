# An emptied founder missed its members' greetings

**Found by** the simulator, and again on real processes by a model that tested the membership, and wrote none of the code.

**Symptom.** A sole founder on an empty directory founded a second cluster, although both members ran and could reach it.

**Cause.** A greeting's connection attempt lasted up to 4 s. Linux before 6.5 repeats a SYN after 1 s and 3 s, which leaves a gap of 2 s, and
the founder listens for 1.5 s. The simulator repeated it every second, which hid the gap.

**Fix.** Every connection attempt ends after 2 s, as those of the lanes already did, so the longest gap is 1.2 s. A slow name lookup
outlives the attempt and serves the next one.

**Test.** `wiped_sole_founder_outwaits_the_connection_backoff_of_a_member`, which failed once the simulated network doubled its intervals.

**Cost.** A greeting fails on a link whose connections take more than 2 s to open, as the lanes already did.

**Limit.** While no member can reach it, an empty sole founder has the same inputs as at its first start, and must found a cluster.

**Independent test.** A model that did not write the fix emptied a sole founder three times, with TLS and after up to 8 s of downtime. It rejoined its two members each time. No packets were dropped.

[A later rule](rule-identity.md) closed what this fix left open.
