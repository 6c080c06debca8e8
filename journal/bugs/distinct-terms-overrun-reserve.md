# Text with many distinct terms overran the reserve

**Found by** a model that tested the fixes for full disks, and wrote none of them.

**How it showed.** A bulk load of Chinese text took the headroom of a 1 GiB disk to -109 MiB, and builds failed for lack of space. Deleting 60% of the documents freed nothing.
Hexadecimal words and distinct metadata keys had the same effect.

**Cause.** A memtable's segment was estimated as 7/4 of its text and twice its metadata. Each distinct term of a tenant takes about 23 bytes and its characters, and each distinct key about 56.

**Fix.** The estimate counts the postings, the positions and the metadata's values, and a sketch of 256 bytes sums the distinct terms and columns. The earlier estimate remains as a lower bound.

**Test.** `estimate_of_a_memtable_covers_its_distinct_terms_and_columns`.

**Cost.** One comparison for each token and metadata value of a write, which was not timed.

**Limit.** Entries that are not applied yet still count with twice their length.
