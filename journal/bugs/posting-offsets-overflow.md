# Nothing bounded the offsets of posting lists

**Found by** a model that read the code. It was not reproduced, which takes 2 GiB of postings in one partition.

**Cause.** An offset has 31 bits, and the next bit marks an inline occurrence, so a larger one would give wrong matches. `MAX_SEGMENT_TOKENS`
was the only bound, and it counts no stop words and parts.

**Fix.** A step merges at most 1 GiB of postings, and the encoder asserts the bound. Steps are local, so the layout and the formats are unchanged.

**Cost.** A larger segment stays in several files.

**Test.** `a_merge_leaves_several_files_beyond_the_limit_of_posting_bytes`, with a lowered bound. No independent tester has tried the fix.
