# One tenant's deletion expires another's feed cursor

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** In a collection of 256 shards, deleting a tenant with 20,000 UUIDs gave a 410 to the cursor of a tenant that had lost nothing.

**Cause,** from reading. A shard has one expiry position for the deletions of all tenants. This was [taken for a limit](limit-mass-deletion-expires-other-cursors.md), but one position for each bucket of tenants would need bounded state.

**Open:** no fix has been tried yet.

**Test.** `test_tenant_deletion_keeps_the_feed_cursor_of_another_tenant`, an expected failure.
