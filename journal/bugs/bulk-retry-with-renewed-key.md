# A bulk retry with a renewed API key applied twice (partly open)

**Found by** a model that tested access control, and wrote none of the code.

**How it showed.** A tenant repeated a bulk request with the same `Idempotency-Key` and a new API key. An append was doubled, and a later
edit was overwritten.

**Cause.** A bulk request's idempotency key spans a shard, so it was prefixed with the API key's id to keep tenants apart.

**Fix.** The prefix is the set of tenants that the request writes to, all of which the caller has access to. An API key from before
cluster version 3 keeps its id as the prefix, because otherwise a retry across the upgrade, or through a node of an earlier release,
would apply twice.

That left retries whose two prefixes differ, or of which one has none. From version 3 on, a shard also records a prefixed request
under a hash of the header, the first tenant and the lines, which any caller with the same lines finds. A prefixed retry also looks
for the unprefixed key, and ignores a record of other lines there.

**What remains.** A first attempt at version 1 or 2 is recorded only under its own prefix, and the result of applying such an entry cannot change.
Two ways for the retry to find that record were rejected unbuilt. It could try the id of every earlier API key, but the metadata forgets a revoked one, and each id costs a lookup.
It could accept any record with its fingerprint, but a new request with an equal body would then be lost.

**Tests.** `bulk_retry_applies_once_across_an_upgrade_and_a_renewed_key`, `test_bulk_retry_with_any_other_api_key_applies_once`.

**Cost.** A keyed bulk request of an API key with `tenants` takes two records in each shard instead of one. Each keyed bulk entry needs one or two more lookups.

**Independent test.** A model that did not write the fix retried a part of a request for two tenants, and found [a
regression](partial-bulk-retry-applies-twice.md), whose fix changed the prefix.

Another such model later used one idempotency key with different tenants' API keys, and none saw or blocked another's result. A retry still applied again if
[one key could not write all lines](bulk-retry-has-other-lines.md).
