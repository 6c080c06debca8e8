# Gzipped requests were refused long before their timeout (partly open)

**Found by** a model that tested the fixes of the bounds, and wrote none of them.

**How it showed.** 17 of 24 concurrent gzipped bulk requests with `timeout_ms=120000` got 429 within about a second.

**Cause.** The body waited for its decompression before the route had read `timeout_ms`, and so for half of the default of 1 s.

**Fix.** A request with `Content-Encoding` reads `timeout_ms` from its query first.

That left a timeout in the body, and a bulk request's default of 5 s. Now a body of up to 64 KiB is decompressed without a wait, one of up to 1 MiB
is searched for `timeout_ms` before it waits, as an uncompressed one is, and the bulk route sets its timeout first. The lookup of an API key on a
cut-off node had the same mistake, and now reads the timeout of a gzipped or chunked body of up to 256 KiB.

**Still open.** That lookup ignores the timeout in a larger or late body. Reading it first would give memory and time to a client without a valid key.
A body above 1 MiB that holds its own `timeout_ms`, gzipped or not, waits only 0.5 s for a parser.

**Cost.** A larger body's first 64 KiB are decompressed twice, and its first 1 MiB once more if it has to wait.

**Tests.** The two that begin with `test_gzipped`, and `test_lookup_of_an_api_key_ends_by_the_deadline`, in `tests/test_resource_bounds.py`.

**Independent test.** A model that did not write the fix sent up to 32 bulk requests of 1 to 30 MB at once. As many succeeded with gzip as without.

**Independent test.** A model that wrote none of the second fix sent 144 intact and damaged bodies around each size limit, chunked or not, and each
got the right status. A 250 KB body of empty gzip members with a revoked key costs about 19 ms of CPU time, against 2 ms before; six such clients did
not slow other searches.
