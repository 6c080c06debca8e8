# A light load slows a restore 20 to 70 times

**Found by** a model that tested daily use. It wrote none of the code.

**How it showed.** Four restores of 9,000 documents took 1 s. Beside 90 writes and 90 searches per second, on nearly idle nodes, they took 21 to 68 s.

**Cause.** Probably the bulk budget: it shrinks by 30% whenever the slowest of about eight searches is late, and grows by only 5% otherwise. Jitter thus keeps it small, even if no bulk work ran.

**Fix.** The budget's minimum was an eighth of the searches' concurrency, so the lighter the load, the less bulk work could run. It is now at least 32 lines, one part of a bulk write,
divided by one plus that concurrency. From 16 concurrent searches on, the minimum is as before. Imports and the copy of a reindex use the same budget.

Ignoring the late windows without bulk work was rejected without a trial: the budget would only grow until enough windows had some.

**Tests.** `test_light_load_does_not_stall_restores` and `jitter_of_a_light_load_leaves_most_of_the_idle_concurrency`. In one run of a development build on a shared machine, the finder's script took 5.5 s beside the load and 1.7 s without it.

**Cost.** In that run, the median search took 2.1 ms during the restores and 1.9 ms before. The tail latency was not measured.
