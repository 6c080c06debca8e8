# A reindex of the target made `reembed_documents` skip puts and deletions

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** A copy into an emptied target that was reindexed meanwhile returned with 0 of 1,000 documents. After a later reindex, deletions and new vectors were skipped.

**Cause.** The new shards kept the highest source version of each document, and among equal ones the first, although a copy into an empty target lowers it.
The imported records also got log indexes above `empty_at`.

**Fix.** Of two records of copies, the one with the later document version stays, and `empty_at` is compared with that version. A reindex keeps it.

**Tests.** The two that begin with `test_reindex` in `tests/test_late_copies.py`. **Cost.** None.

**Independent test.** A model that wrote none of the fix reindexed targets before and during copies, also emptied ones. No target differed from its source.
