# A full disk stays full after its large documents are deleted

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** One ticket in 51 had 400 KB of metadata. After all of those were deleted from a full disk, 1,086 MiB of files stayed, and writes got 507. A purge shrank them to 9 MiB.

**Cause,** from reading. `estimate_garbage_bytes` multiplies a file's size by its share of deleted rows. Below 1/32, no shard is rewritten.

**Fix.** Each deletion logs the length of its record and its numbers of vectors, which the row headers and slot tables give without a read of the record. A patch logs about how much metadata it replaces.
A file does not tell whose the columns and postings are. The live rows get the higher of their shares by records and by rows, but by rows at most four times their records.
That errs toward too little garbage and too large a rewrite.

Counting alone failed the test. The deletions also shrank the room for the largest rewrite, so the disk had headroom again, with 124 MiB of garbage. The merge policy cannot count these bytes, because
replicas must agree on it, and a record's length depends on whether its build has finished. So a leader proposes a rewrite once two thirds of a shard, and over a margin, are garbage.
A full node also rewrites shards with less than 1/32 of garbage, if their sum gives it headroom.

**Tests.** `test_deleting_a_few_large_documents_frees_a_full_disk`, which was an expected failure, and `garbage_counts_the_bytes_of_a_few_large_documents` for metadata, text, chunks, vectors and patches.

**Cost.** 16 more bytes of memory for each deleted row, and a read of the row's header for each patch. Nothing was timed.
