# One tenant takes the whole write allowance

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** One tenant overwrote large documents on a disk of 320 MiB. A quiet tenant got 429 for 18 to 38% of its writes.

**Cause,** from reading. While a disk lacks headroom, the node has one allowance for all single writes of 4 KiB or more.

**Fix.** The tenants that have lately written have equal shares of the node's rate. A write within its tenant's share is accepted beyond the node's limit, and delays the others.

With that alone, 8% of the quiet tenant's writes were still refused. A build that did not fit made its shard refuse all writes, even if it only waited for another build or for a checkpoint.
It now does so only while nothing is freeing space.

On a loaded machine the test still failed, with ample space: the busy tenant outran the builds, and a shard with a backlog refused everyone. Such a shard now admits up to 128 single writes, or 2 MiB,
of the tenants that have proposed under a sixteenth of the others' bytes. The limit keeps a backlog that does not end from stopping the apply, and with it deletions.

**Tests.** `test_busy_tenant_leaves_write_allowance_for_a_quiet_one`, which was an expected failure, `tenant_within_its_share_is_never_refused`, `only_a_quiet_tenant_is_admitted_and_only_within_the_limits` and `many_tenants_together_keep_the_rate_of_the_node`.

**Cost.** Without headroom or with a backlog, a leader decodes each single write a second time. A burst can take one margin instead of half of one.
