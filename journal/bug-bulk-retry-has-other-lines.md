# A bulk retry is not recognized if its shard gets other lines of the same body

**Found by** a model that tested the fixes of retries, and wrote none of them.

**How it shows.** An API key for one tenant sends lines of two, and the request is repeated with a key for both, or the reverse. An append is doubled, as in the second
release, or is a 409. A request that applied partly before and partly after an alias's move is a 409 once the alias has moved back or the old collection is dropped.

**Cause.** The fingerprint and the key's prefix cover the lines that reach a shard. Those exclude forbidden lines, and those that an earlier collection remembers.

**Why it is open.** A shard would have to record which lines of the body it has evaluated. No fix was tried.

**Tests.** The expected failures `test_bulk_retry_applies_once_if_one_api_key_may_not_write_all_lines` and
`test_bulk_request_that_two_collections_applied_returns_its_result_after_the_alias_moves_back`.
