# A segment from a much larger disk made a node full early

**Found by** a model during earlier work on full disks, which listed it as a known issue without a test.

**Cause.** A merge writes files of at most 1/12 of its own disk, but a snapshot brings the source's files. The reserve has to hold the rewrite of the largest one.

**Fix.** When a replica opens, it divides each file above 1/6 of its disk into files of about 1/12, by the step that already divides a segment which is too large for the memory. The layout does not change, so no entry is needed.
The step is skipped if it does not fit and nothing is about to free space.

**Test.** `segment_from_a_much_larger_disk_is_divided_if_that_fits`.

**Independent test.** A model that wrote none of the fix found three gaps on real processes, which the test now covers. A segment of several files was skipped, because its build counts as pending at the opening.
A restarted node could open its replicas before it knew its capacity. And an idle shard took no checkpoint, so it kept both copies.

**Cost.** The file's documents are indexed once more. A file that does not fit twice stays whole.

## Still open

**Found by** a model that tested the operator's procedures. One shard had 584 MiB in one segment, and node 3 was replaced by an empty volume of 1 GiB, which is 1.75 times the data.
It accepted the snapshot, and then reported `disk_full` with 438 MiB free. Bulk writes to the shard got `disk_full`, although the other two nodes had ample space. That repeated in 3 of 3 runs, with volumes of 160 to 1,024 MiB.
A node that had that volume during the load wrote files of 82 MiB, and kept a headroom of 294 MiB.

**Cause.** The division writes all of its files before it frees the received one. If those do not fit, `BuildJob::run` skips it, and the reserve has to hold the rewrite of the whole file. So a file of over about half the volume makes the node full.

**Options**, which were judged by reading. None was built.

| Option | Why not |
|---|---|
| Leave that file out of the reserve | The node would give new writes the space that it needs to remove deleted documents from the file |
| Refuse the snapshot | The shard would lack a replica on a disk of the documented size |
| Free the file piece by piece | A checkpoint refers to whole, immutable files, so that needs a new format |
| Have the source divide the file for the receiver's disk | That removes the cause, but needs a new peer message |

**Test.** `test_snapshot_from_a_larger_disk_leaves_headroom` is an expected failure.
