# One dry run took 3.9 GB on a node of 2 GiB

**Found by** a model that tested resource limits, and wrote none of the code.

**How it showed.** A filter with 1,000 `$text` conditions of 324 words was sent to 128 shards of two nodes.

**Cause.** Only each text had a term limit. The coordinator sent the compiled selector with 64 calls at once, and the receiver queued the copies without a reservation.

**Fix.** All texts of a deletion share the limit of 4,096. It counts words, not a search's terms, so that a list of 1,000 addresses still fits. The concurrent calls carry about 16 MiB
of decoded selectors, which also bounds a long `$in`, and the receiver reserves each before it waits.

**Test.** `test_large_selection_stays_within_the_memory_limit`. The first script now gets a 413, with peaks of 265 and 119 MiB.

**Cost.** A deletion with a large filter scans fewer shards at a time.
