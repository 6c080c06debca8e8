# Builds take the space of the checkpoints that would free a disk

**Found by** a model that ran `overwrites_that_fit_wait_for_a_follower_with_slow_builds` on more seeds.

**How it showed.** A bulk write got a 507 although its documents fit. That happened in 1 of 72 seeds, and in none of 150 before [the budget counted state files](padded-state-file-fills-disk.md).

**Cause,** from one trace. Concurrent builds left the slow follower 13 KB, so its checkpoints failed and waited 1 s for their retry. After 500 ms the budget counted the node as idle,
and gave one more build its last margins, although 810 KB waited for those checkpoints. The log then took the rest.

Traces of passing seeds showed the same course in most runs. Eight builds ended within milliseconds and left 1 MB of replaced files, twice the room for a rewrite. Each had to leave only two margins and
a guess of the state files. Writes went on, because the last measurement still had headroom, and their log took those margins.

**Fix.**

- A build leaves the state files of the checkpoints that are due, and of its own. That also holds for the build that may take the last margins, except that one of memtables need not leave its own: only it shrinks that file.
- While replaced files wait for a checkpoint, a build leaves all three margins. A refused build asks for those checkpoints.
- A build's file counts against the headroom of [writes](small-overwrites-fill-small-disk.md) at once.

The failure is too rare to compare variants, so the table counts its precursors in the seeds 1000 to 1008:

| Variant | Measurements with less than a margin free | Failed checkpoints |
|---|---:|---:|
| Before | 110 | 21 |
| [Estimates from the layout](absent-vectors-fill-disk.md) | 149 | 30 |
| Also the first rule, and the reservations of writes | 97 | 16 |
| All rules | 3 | 1 |

**Tests.** `build_leaves_the_space_of_the_checkpoints_that_free_replaced_files`. The scenario's failure itself did not show in 99 further seeds before the fix.

**Cost.** On a short disk, builds wait for checkpoints more often.
