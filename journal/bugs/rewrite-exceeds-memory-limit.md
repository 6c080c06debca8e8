# The rewrite of one large segment aborts the node at every start

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** Release 0.1.0 built a segment of 15 million terms. After an upgrade under a limit of 1 GiB, the node aborted about 15 s after each start.

**Cause.** `plan_step` limited a build only by choosing fewer inputs, and admitted a single one of any size. The log repeated the build.

**First fix, replaced.** A build skipped a file whose estimate exceeded the whole limit, and a purge failed with the limit that it needed. A model that tested
this found three consequences. The file's patches filled the memtables' share, which stopped the node's writes for good. A full disk chose the file's shard for
reclamation again and again, and so freed nothing. And a segment of mostly metadata still aborted the node, because [that part did not count](sampled-estimate-postpones-rewrite.md).

**Fix.** A file whose whole estimate exceeds half of the limit is split. Its live documents pass in their order through memtables of the size of a step, and each
becomes one file. The files replace the input at once, and are merged as far as the budget allows, as those of any large build are. The layout does not change, and a
later merge writes the same bytes as one build would have. No rewrite of a shard is postponed any more.

**Cost.** A split analyzes the text again: a purge with 300,000 documents and 15 million terms took 20 s in a debug build, and the upgrade peaked at 653 MiB under a limit of 1 GiB.
Its files repeat the terms that they share. One large row in the sample of the metadata can cause a split that was not needed.

**Tests.** `a_purge_rewrites_a_segment_from_a_higher_memory_limit`, which was an expected failure, `a_segment_whose_metadata_exceeds_the_memory_limit_is_split` and
`a_split_keeps_the_changes_that_arrive_meanwhile_and_merges_to_the_same_file`.

**Independent test.** A model that wrote none of the split upgraded segments of 0.1.0 with tenants, vectors and Unicode text under different limits, beside patches, kills,
snapshots and a rollback. Documents, answers and digests matched, and the three scripts against the first fix passed. It restored the removed test of an only replica as
`an_only_replica_adds_parity_to_a_segment_from_a_higher_memory_limit`.
