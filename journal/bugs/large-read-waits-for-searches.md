# Reads of large documents waited for costly searches

**Found by** a model that tested the fixes of the bounds, and wrote none of them.

**How it showed.** Beside 16 highlighting searches, every `GET` and `mget` of documents of 200 KB got 429.

**Cause.** A document above 128 KiB was read in its tenant's queue of costly steps.

**Fix.** Such reads have a fair queue and threads of their own.

**Test.** `test_large_document_is_read_beside_costly_searches` in `tests/test_resource_bounds.py`.

**Cost.** Four threads.

**Independent test.** A model that wrote none of the fix read, patched and scrolled documents of 200 KB beside 16 highlighting searches, on one and
three nodes, without a failure. On three nodes, 7 of 785 reads of a document of 3.6 MB got 429.
