# A bulk retry with a renewed API key applied twice

**Found by** a model that tested access control, and wrote none of the code.

**How it showed.** A tenant repeated a bulk request with the same `Idempotency-Key` and a new API key. An append was doubled, and a later
edit was overwritten.

**Cause.** A bulk request's idempotency key spans a shard, so it was prefixed with the API key's id to keep tenants apart.

**Fix.** The prefix is the set of tenants that the request writes to, all of which the caller has access to. An API key from before
cluster version 3 keeps its id as the prefix, because otherwise a retry across the upgrade, or through a node of an earlier release,
would apply twice. So the retry still applies again when such a key is replaced, or when only one of the two keys has `tenants`.

**Test.** `bulk_retry_applies_once_across_an_upgrade_and_a_renewed_key`.

**Cost.** None that was measured.

**Independent test.** A model that did not write the fix retried a part of a request for two tenants, and found [a
regression](bug-partial-bulk-retry-applies-twice.md), whose fix changed the prefix.
