# The wait for a reindex reported it as refused, cancelled or finished while it ran (partly open)

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** After its alias moved, Python's `reindex` raised "cancelled", or returned early if the other collection had the new settings.
An outage during the wait raised `no_quorum`, which means that nothing was applied. `raftsearch reindex` followed the alias too.

**Cause.** Each poll resolved the name again, and its error passed for that of the request.

**Fix.** Both resolve the alias first, as `export` does, and use the collection's own name. A failed poll says that the reindex has begun, and is an `OutcomeUnknownError` in Python.

**Tests.** `test_wait_for_a_reindex_stays_with_its_collection_when_the_alias_moves` and `test_outage_during_the_wait_for_a_reindex_leaves_its_outcome_unknown`.

**Cost.** One request for the aliases.

**What remains.** A key with `collections` may not list aliases, and no response names the collection behind one, so its wait still follows the alias. Comparing the `name` of
each poll was tried, but that repeats the alias. `test_wait_for_a_reindex_with_a_limited_key_stays_with_its_collection` is an expected failure.

**Independent test.** A model that wrote none of the fix reindexed through an alias with four kinds of key, from the command and from Python. Python's
`reindex` had begun to fail behind a proxy that answers 404 for `/v1/aliases`, and now ignores any lasting error there, as the command does:
`test_reindex_works_behind_a_proxy_that_has_no_route_for_aliases`.
