# Clients of release 0.3.0 destroyed or omitted what they did not know

**Found by** two models that ran earlier clients on current nodes, and wrote none of the code.

**Rule.** The node refuses a request that could destroy or omit what its sender has not shown that it knows, and says to upgrade.

| How it showed | Cause | Fix |
|---|---|---|
| The Python client got a ticket and put it back, and its chunks were gone | Puts had no check | A put with neither `chunks` nor `Raftsearch-Client-Version` fails if the document has chunks |
| Its copies lacked chunks | A scroll or feed with a `User-Agent` passed | Every page with chunks needs the header |
| After a restore of its `backup` of a `tenant` collection, late puts revived 70 of 100 deleted documents. After a split, the command failed with a false cause | Only pages with chunks were refused | A shard's export needs the header if the collection has a feature of version 4 |
| Its `export` said that a reindexed and split collection was replaced meanwhile | It builds a token of the split shard from a cursor, and takes any `invalid_token` for that | Such a client's scroll gets an `invalid_request` that says to upgrade |

The put is checked in log order, so its operation carries a guard, from version 5 on. The fingerprint of an idempotency key leaves the guard out. Otherwise a retry across the upgrade of the cluster or the client would be a conflict.
A read before each put would have worked at version 4, but would miss a chunk that arrives in between.

**Tests.** `tests/test_client_version.py`. The process tests' HTTP client now sends the header by default.

**Cost.** `curl` needs the header to scroll documents with chunks, and the header or `"chunks": []` to replace one. A put without the header looks its document up once more; that was not timed.

**What its tester found.** A model that wrote none of the fix showed that the shard's own fingerprint of a single put still included the guard, so some retries were conflicts. The default header of the tests had hidden that from `test_keyed_retry_returns_the_first_result_after_an_upgrade_and_a_move`, which sends none again.
