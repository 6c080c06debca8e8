# A retry of some bulk lines applied twice

**Found by** a model that tested the fixes of API keys and metadata requests, and wrote none of them.

**How it showed.** An API key for two tenants sent a bulk request with a line for each. The retry of the second line, with the same
`Idempotency-Key`, overwrote a later edit. The second release returned the first result.

**Cause.** [The fix for renewed keys](bulk-retry-with-renewed-key.md) prefixed the key with all tenants of the request, which differ in such a retry.
By the code, a key that was revoked while its request was parsed also got the earlier prefix.

**Fix.** In each shard, the prefix is the tenant of that shard's last line. The refused lines of a shard are its last ones, so their retry keeps the
prefix, and gets the first result or a 409. The API key's own `tenants` were rejected as the prefix, because a renewal may change them.

**Test.** `test_retry_of_the_last_bulk_lines_of_several_tenants_does_not_apply_again`.

**Cost.** A reused key whose last line in a shard is of another tenant counts as a new request there, instead of a 409.

**Independent test.** A model that did not write the fix repeated requests for two tenants with other API keys under faults. None applied twice, unless
[one key lacked a tenant](bulk-retry-has-other-lines.md).
