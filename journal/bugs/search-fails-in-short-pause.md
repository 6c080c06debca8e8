# A linearizable search failed 0.4 s into a node's pause

**Found by** a model that ran the end-to-end tests on a loaded machine.

**Symptom.** Once, `five_hundred_twelve_shards_agree_with_brute_force` got `shards_unreachable` for the 171 one-replica shards of a healthy node, with a timeout of 60 s.
A pause of 1 s gives the same error after 0.4 s, also in both earlier releases. A default search waits and succeeds.

**Cause.** A search with totals or facets needs each shard's read index. That call fails at once when no replica is live, as a write must, and 350 ms of silence suffice.

**Fix.** A search that needs the shard repeats the call while one of its nodes is silent but still connected, which lasts about 3 s.

**Test.** `linearizable_search_outlasts_a_short_pause_of_an_only_replica`.

**Cost and limit.** In the first 3 s of a lost majority, such a search fails later.

**Independent test.** A model that did not write the fix paused an only replica. Totals, counts, scrolls and a deletion's dry run outlasted 1.5 s, and a short timeout held.
`mget` and the change feed still get 503 after 0.4 s, as in the second release.
That was [fixed later](requests-fail-in-short-pause.md).
