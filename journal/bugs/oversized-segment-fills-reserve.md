# A segment from a much larger disk made a node full early

**Found by** a model during earlier work on full disks, which listed it as a known issue without a test.

**Cause.** A merge writes files of at most 1/12 of its own disk, but a snapshot brings the source's files. The reserve has to hold the rewrite of the largest one.

**Fix.** When a replica opens, it divides each file above 1/6 of its disk into files of about 1/12, by the step that already divides a segment which is too large for the memory. The layout does not change, so no entry is needed.
The step is skipped if it does not fit and nothing is about to free space.

**Test.** `segment_from_a_much_larger_disk_is_divided_if_that_fits`.

**Independent test.** A model that wrote none of the fix found three gaps on real processes, which the test now covers. A segment of several files was skipped, because its build counts as pending at the opening.
A restarted node could open its replicas before it knew its capacity. And an idle shard took no checkpoint, so it kept both copies.

**Cost.** The file's documents are indexed once more. A file that does not fit twice stays whole, and the node then rightly counts as full: it could not remove deleted documents from it.
