# `import` and `export` gave up although they could finish

**Found by:** models that tested the clients and commands, and wrote none of the code.

**Symptom.** One 429 to the first request ended either command. An import timed out over 8 Mbit/s, and an export over 2
Mbit/s. A proxy that sent 413 and closed at once sometimes caused `outcome_unknown`.

**Cause.** The first request had no retries. Twelve requests shared the link, and each had a timeout for 1 MiB/s.
`hyper` reports a failed write without reading the response that has arrived.

**Fix.** The first request is retried unless no node accepts a connection. An import's concurrency, and an export's page
size, follow the measured duration. The client's connection ignores a write to a closed socket, so that the read
decides. Shrinking after an unknown outcome was rejected, because the parts would have new idempotency keys.

**Test.** `test_first_request_is_retried`, `test_slow_batch_keeps_the_concurrency_low`,
`test_early_413_shrinks_requests`, `test_slow_page_shrinks_the_next_one`.

**Cost.** An import reaches its full concurrency only after about 20 batches.

**Independent test.** A model that wrote none of the fix failed every request of both commands twice, with 429, 502, 503, 504 or a closed connection,
and all ten runs finished. The script with the early 413 passes.
