# One search pinned all records of a tenant

**Found by** models that stressed the limits and tested searches, and wrote none of the code.

**How it showed.** A search for 10 hits among 2.5 GB of documents with UUIDs took a node of 2 GiB to 2,533 MiB.

**Cause.** A search pins what it reads until it ends, and long ids, field layouts and metadata are in the documents' records.

**Fix.** Those three reads copy their result and release the record at once, for a peak of 1,548 MiB. Whatever else a costly search pins beyond the cache's
capacity, less 32 MiB, counts as its working memory.

**Test.** `test_sort_by_long_ids_pins_no_records` in `tests/test_resource_bounds.py`.

**Cost.** One allocation for each id of 12 bytes or more that is read from a segment.

**Independent test.** A model that did not write the fix ran concurrent exact, approximate and hybrid searches over 400 MB of vectors with UUIDs on a node of 512 MiB. None was refused, and the peak was 439 MiB.
