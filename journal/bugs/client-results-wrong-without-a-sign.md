# Client calls returned wrong or partial results without a sign

**Found by:** a model that tested the clients, and wrote none of the code.

**Symptom.** With `allow_partial`, `count` and LangChain's searches returned 196 of 300 documents and named no shard. A
cancelled reindex was reported as finished when another had begun. A NumPy month meant its first day, a duration's NaT
removed a key, and an offset with seconds made a time a plain string.

**Cause.** The calls dropped `unreachable_shards`; each poll replaced the expected settings; `item()` and `tolist()`
lose a value's unit.

**Fix.** A result that cannot name its missing shards raises `shards_unreachable`. The wait ends when the reindex with
the expected settings does. Months and years are sent as periods, such a time in UTC, and a NumPy duration is refused as
Python's is.

**Test.** `test_partial_count_names_the_unreachable_shards`,
`test_reindex_that_another_replaced_is_reported_as_cancelled`, `test_time_keeps_its_meaning` and
`test_duration_is_refused` in `python/tests/`.

**Cost.** LangChain's searches return no partial results.

**Independent test.** A model that did not write the fix repeated the three original reproductions, which passed, and
found [the partial count in the Rust client](rust-count-omits-shards.md).
