# A ranking test read replicas that lacked its last writes

**Found by** a model that ran the end-to-end tests on a loaded machine.

**How it showed.** `twelve_replicated_shards_agree_with_brute_force` got the score 0.26142933804472346 instead of 0.26169875103307977.
In another run, the same page lacked two documents that the preceding bulk request had written.

**Cause.** The test was wrong. That was the second page, through another node, of the first search after a bulk request, and it had no
tokens. Such a search [may miss a recent write](../../docs/guarantees.md#limits). BM25 was recomputed from the test's writes for each combination of
the shards' entries. Exactly one gives that score, within 2 × 10⁻¹⁶: shards 2 and 8 without their last entry.

**Fix.** The searches of `random_ranking` and `randomized` carry the writes' tokens. `random_filters` and `ranking_options` wait for the replicas.
Seeds, inputs and tolerances are unchanged.

**Cost.** None.
