# Gzipped requests were refused long before their timeout

**Found by** a model that tested the fixes of the bounds, and wrote none of them.

**How it showed.** 17 of 24 concurrent gzipped bulk requests with `timeout_ms=120000` got 429 within about a second.

**Cause.** The body waited for its decompression before the route had read `timeout_ms`, and so for half of the default of 1 s.

**Fix.** A request with `Content-Encoding` reads `timeout_ms` from its query first. Without one there, it is still refused after waiting 0.5 s.

**Test.** `test_gzipped_bulk_requests_wait_for_decompression_by_their_timeout` in `tests/test_resource_bounds.py`.

**Independent test.** A model that did not write the fix sent up to 32 bulk requests of 1 to 30 MB at once. As many succeeded with gzip as without.
