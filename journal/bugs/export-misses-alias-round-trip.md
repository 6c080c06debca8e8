# `export` omitted tenants if its alias moved and returned

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** The two moves enclosed the request for the tenants. The export had 1 of 3 documents, and exited with 0.

**Cause.** Only the pages carry the token that pins the collection, and by then the alias was back.

**Fix.** It lists the tenants by the collection's own name, and checks the token against that name.

**Test.** `test_export_omits_no_tenant_if_its_alias_moves_and_returns`.

**Cost.** One request for the aliases, and through an alias one for the token.

**Independent test.** A model that wrote none of the fix ran 375 exports with each kind of key against nodes of both earlier releases and all three
cluster versions, with the same documents and exit status as b27c869's command. Of 280 exports whose alias moved and returned, each was complete or
failed. About 4,000 under reindexes, kills, pauses and a rolling upgrade were all complete.

## With a key that has `collections`

Such a key cannot learn that name. The requests for the settings and the tenants now carry the export's token in
[`Raftsearch-Pin`](reindex-wait-misreports.md#with-a-key-that-has-collections), so the export fails. The test is
`test_export_fails_if_its_alias_moves_and_returns_around_the_list_of_tenants`.

**Independent test.** A model that wrote none of the fix ran 597 exports with such a key while the alias kept moving. Each was complete or failed,
whereas 31 of 597 omitted tenants before the fix. Another 1,260 under kills, pauses and reindexes were all complete.
