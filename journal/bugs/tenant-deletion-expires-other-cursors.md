# One tenant's deletion expires another's feed cursor

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** In a collection of 256 shards, deleting a tenant with 20,000 UUIDs gave a 410 to the cursor of a tenant that had lost nothing.

**Cause.** A shard has one expiry position for the deletions of all tenants. This was [taken for a limit](limit-mass-deletion-expires-other-cursors.md), but one position for each bucket of tenants would need bounded state.

**Fix.** Deletions that exceed the log's capacity move to an overflow. When that is full, the tenants with the most bytes lose their records, and each gets its own expiry position.
A shard keeps 256 such positions, and merges earlier ones into a common one. Positions alone would not suffice: a tenant with one unread deletion would still lose it to another's mass deletion.
Checkpoints store the overflow from format version 5 on. At version 4 it lasts until a restart.

**Tests.** `test_tenant_deletion_keeps_the_feed_cursor_of_another_tenant`, `mass_deletions_leave_the_deletions_of_other_tenants` and `each_of_many_tenants_gets_all_its_deletions_or_is_refused_at_version_4`.

**Cost.** Once a shard's log is full: 64 to 512 KiB of memory and of each checkpoint, and the apply reads each chunk of 32 KiB that it discards.
