# One tenant's mass deletion expires other tenants' feed cursors

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it shows.** On a real node, deleting a tenant with 70,000 ids of 1,020 bytes gave another tenant's cursor a 410.

**Why it is a limit.** The [promise](../../docs/changes.md#expiry) is 24 hours up to 64 MiB per collection, and a 410 instead of an omission. Both hold. A bounded log
must discard something, and knowing whose deletions it has discarded takes state that grows with the number of tenants.

It was [fixed later](tenant-deletion-expires-other-cursors.md) with bounded state.
