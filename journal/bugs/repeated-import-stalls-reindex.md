# A slow import stalled a reindex

**Found by** the limits test, at seed 3003, run by a model that wrote none of the reindex.

**How it showed.** In three of four runs a reindex made no progress for a long time or missed the test's 180 s; the fourth took 23 s. In the inspected one, each
replica analyzed text without a pause, and had 45 MiB of unapplied entries although the copier sends one page of about 5 MiB at a time.

**Cause.** One document took many seconds to analyze. The coordinator proposed its import again after 1, 3, 7, 15 and 31 s, and each copy was
indexed again. Every attempt thus waited behind all earlier ones. This may also explain the slow reindexes in [memory-budget.md](../design/memory-budget.md).

**Fix.** From version 3 on, an import skips a document that is stored at the same version. At every version, the first attempt of a large proposal now also waits longer,
30 s for this one, which was added for slow links. A document that takes longer than that can still stall a reindex at cluster version 2.

**Test.** `a_repeated_import_indexes_its_document_once_from_version_3_on`. With both changes, one run of seed 3003 reindexed in 38 s.

**Cost.** One key lookup for each imported document that shares its version with the previous one.

**Independent test.** A model that did not write the fix ran 68 reindexes under pauses and kills, beside keyed bulk requests that put, deleted and appended to the same ids.
Every result and document matched its model. It did not count the repeated imports.
