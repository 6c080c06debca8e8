# A full disk stays full after its large documents are deleted

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** One ticket in 51 had 400 KB of metadata. After all of those were deleted from a full disk, 1,086 MiB of files stayed, and writes got 507. A purge shrank them to 9 MiB.

**Cause,** from reading. `estimate_garbage_bytes` multiplies a file's size by its share of deleted rows. Below 1/32, no shard is rewritten.

**Open:** no fix has been tried yet.

**Test.** `test_deleting_a_few_large_documents_frees_a_full_disk`, an expected failure.
