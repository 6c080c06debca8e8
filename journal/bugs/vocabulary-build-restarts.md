# A memtable's vocabulary never finished

**Found by** models that stressed the limits and tested searches, and wrote none of the code.

**How it showed.** After 50 documents of 300 KB, all prefix searches of their tenant got 503, and half of another tenant's.

**Cause.** The first search analyzed all of the tenant's rows under one lock for all tenants, and an interruption lost its progress. The terms counted toward no budget.

**Fix.** Each tenant has its own lock, whose wait can be interrupted. Progress is kept after each row, and the second attempt on a row runs to its end.
The terms count toward the memtables. Resuming within a row by a count of tokens failed `an_interrupted_search_returns_no_result_and_changes_no_later_one`,
because an interrupted analyzer ends early by itself.

**Tests.** That of prefix searches in `tests/test_resource_bounds.py`, and `the_vocabulary_of_a_prefix_search_counts_toward_the_memtables`.
The former failed once at a load average of 110: the analysis takes about 3 CPU seconds, which the node did not get within the test's 10 s of wall time.
It now allows 8 CPU seconds, just below what its 30 attempts of 280 ms could use. `b27c869` still fails it.

**Cost.** One search per row can outlast its deadline by the analysis of that row, on its tenant's thread. The tenant's own first searches can still time out: 30 of 964 at 300 ms.

**Independent test.** A model that did not write the fix compared prefix searches, many of them interrupted, with a brute-force result over up to 3 million distinct terms. Every answer was right, and later writes succeeded.
