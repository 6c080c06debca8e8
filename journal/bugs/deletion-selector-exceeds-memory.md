# One dry run took 3.9 GB on a node of 2 GiB

**Found by** a model that tested resource limits, and wrote none of the code.

**How it showed.** A filter with 1,000 `$text` conditions of 324 words was sent to 128 shards of two nodes.

**Cause.** Only each text had a term limit. The coordinator sent the compiled selector with 64 calls at once, and the receiver queued the copies without a reservation.

**Fix.** All texts of a deletion share the limit of 4,096. It counts words, not a search's terms, so that a list of 1,000 addresses still fits. The concurrent calls carry about 16 MiB
of decoded selectors, which also bounds a long `$in`, and the receiver reserves each before it waits.

**Test.** `test_large_selection_stays_within_the_memory_limit`. The first script now gets a 413, with peaks of 265 and 119 MiB.

**Cost.** A deletion with a large filter scans fewer shards at a time.

## What its tester found

A model that wrote none of the fix sent 64 dry runs at once, with a long `$in` or with 1,000 `$text` conditions and 64 field weights. The receiving node took 1.4 and 1.8 GiB at a limit of 1 GiB.
Only the replicas had a reservation, and every condition had a copy of all weights.

The coordinator now reserves an estimate of its copies from the share of the requests, or answers 429. The share of the searches would have let deletions starve their own scans. A condition keeps only the weights of 0.
The peaks are now 211 and 295 MiB. In those runs 1 and 2 of the 64 requests succeeded, and the others got a 429 or a 503. The test is `test_concurrent_large_selections_stay_within_the_memory_limit`.
