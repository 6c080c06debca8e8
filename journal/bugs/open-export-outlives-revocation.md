# An export that was open during a revocation returned later documents

**Found by** a model that tested the fixes of API keys and metadata requests, and wrote none of them.

**How it showed.** A node paused while a shard's export waited on it. The key was revoked, a document was written, and the export then returned it.

**Cause.** [The second check of the key](open-request-outlives-revocation.md) covered a list of routes, without exports and descriptions.

**Fix.** One middleware authenticates every `GET` below `/v1` again before a 200 or a 404. The export of deleted versions checks its key as searches do.

**Test.** `test_open_reads_return_nothing_after_the_revocation`.

**Cost.** A copy of the headers for each `GET`, and with credentials one SHA-256. It was not measured.

**Independent test.** A model that did not write the fix held a count, scroll, search, feed page and `mget` across a revocation by pausing a node. None returned data. It did not try a shard's export.
