# The wait for a reindex reported it as refused, cancelled or finished while it ran

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** After its alias moved, Python's `reindex` raised "cancelled", or returned early if the other collection had the new settings.
An outage during the wait raised `no_quorum`, which means that nothing was applied. `raftsearch reindex` followed the alias too.

**Cause.** Each poll resolved the name again, and its error passed for that of the request.

**Fix.** Both resolve the alias first, as `export` does, and use the collection's own name. A failed poll says that the reindex has begun, and is an `OutcomeUnknownError` in Python.

**Tests.** `test_wait_for_a_reindex_stays_with_its_collection_when_the_alias_moves` and `test_outage_during_the_wait_for_a_reindex_leaves_its_outcome_unknown`.

**Cost.** One request for the aliases.

**Independent test.** A model that wrote none of the fix reindexed through an alias with four kinds of key, from the command and from Python. Python's
`reindex` had begun to fail behind a proxy that answers 404 for `/v1/aliases`, and now ignores any lasting error there, as the command does:
`test_reindex_works_behind_a_proxy_that_has_no_route_for_aliases`.

## With a key that has `collections`

Such a key may not list aliases, so its wait still followed the alias. Comparing the `name` of each poll was tried, but that repeats the alias.

**Fix.** The request and each poll carry a token of the collection in the header `Raftsearch-Pin`, and any other collection refuses them. The wait then
ends with an unknown outcome. It does not continue, because the key may no longer read the collection that its alias has left. Nodes of earlier releases ignore the header.

**Tests.** `tests/test_pinned_collections.py`.

**Cost.** One request for the token, and one read of the metadata for each pinned request. Keys with `admin` or `monitor` may call `resolve_tokens` with `pin_collection`.

**Independent test.** A model that wrote none of the fix ran the command 46 times with such a key while the alias kept moving, and each outcome was true.
All 142 waits under kills and pauses succeeded. With 28 kinds of key, nodes of both earlier releases and held cluster versions, the exit status was as before the fix.
