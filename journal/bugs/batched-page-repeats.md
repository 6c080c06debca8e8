# A page in batches repeated until its deadline

**Found by** a model that tested the fixes of the bounds, and wrote none of them.

**How it showed.** Beside 250 patches per second, a search for 1,000 documents of 40 KB in 256 shards took 4.2 s instead of 0.3 s, or got 429 at its deadline.

**Cause.** Each batch took its own votes. By the later batches some hit was stale, so the search repeated until it had a read index of most shards.

**Fix.** One round of votes covers the whole page, and the batches only fetch documents. A repetition keeps the batch size. The search takes 0.2 s.

**Test.** `test_large_page_finishes_beside_writes` in `tests/test_resource_bounds.py`.

**Cost.** One more round trip for a page above 16 MiB.

**Independent test.** A model that did not write the fix checked 348 pages of 30 MB of documents beside writes, kills, pauses and partitions, at every consistency level.
None had a stale, mixed or missing hit.
