# Builds take the space of the checkpoints that would free a disk (open)

**Found by** a model that ran `overwrites_that_fit_wait_for_a_follower_with_slow_builds` on more seeds.

**How it showed.** A bulk write got a 507 although its documents fit. That happened in 1 of 72 seeds, and in none of 150 before [the budget counted state files](padded-state-file-fills-disk.md).

**Cause,** from one trace. Concurrent builds left the slow follower 13 KB, so its checkpoints failed and waited 1 s for their retry. After 500 ms the budget counted the node as idle,
and gave one more build its last margins, although 810 KB waited for those checkpoints. The log then took the rest.

**Open:** no fix has been tried. A throttled node could refuse that build while replaced files wait for a checkpoint.

**Test.** None, because the failing seed changes with the order of events.
