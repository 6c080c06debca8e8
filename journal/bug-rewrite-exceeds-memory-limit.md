# The rewrite of one large segment aborts the node at every start

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** Release 0.1.0 built a segment of 15 million terms. After an upgrade under a limit of 1 GiB, the node aborted about 15 s after each start.

**Cause.** `plan_step` limited a build only by choosing fewer inputs, and admitted a single one of any size. The log repeated the build.

**Fix.** A build skips a file whose estimate exceeds the whole limit, and settles. The file keeps serving, and each start plans it again.
The log and a purge name the limit that it needs. Leaving the build pending was rejected, because a node seals no memtable of such a shard early.

**Cost, and what stays open.** The file keeps its deleted rows, patches, format and lack of parity until the limit is raised. The estimate is high, so this also
postpones some rewrites that would have fit. A rewrite within the limit needs a streaming merge of the vocabulary and dictionaries, which was not built.

**Tests.** `a_rewrite_beyond_the_memory_limit_waits_for_a_higher_one`, and the expected failure `a_purge_rewrites_a_segment_from_a_higher_memory_limit`.

**Independent test.** A model that wrote none of the fix purged patched documents and uneven metadata under a constant limit. It found that one document with large metadata in the sample postponed a rewrite that fitted. It tried no upgrade.
