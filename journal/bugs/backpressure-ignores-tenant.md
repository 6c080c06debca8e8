# One tenant's write flood refused the others' writes

**Found by** models that stressed the limits and tested searches, and wrote none of the code.

**How it showed.** While one tenant wrote documents of 100 KB from 64 clients, about 40% of the short writes of three others got 429.

**Cause.** A leader refused every write while its log, its builds or its memtables were behind.

**Fix.** A refused write is proposed again as exempt if it fits two token buckets: 128 KiB/s of its tenant and 1 MiB/s of the node. An exempt entry is refused only at
twice the usual backlog or memory, or for lack of disk space. All 452 writes of the others then succeeded. So did all 150 beside 300 clients with documents of 1 MB,
where 177 of the flooding tenant's own 4,244 writes ended as `outcome_unknown`.

**Tests.** That of the write flood in `tests/test_resource_bounds.py`, and `quotas_bound_each_tenant_and_the_node`. `deletes_are_accepted_while_the_memtables_exceed_their_share`
expected the refusal of a small put just above the share. It now expects that of a large put there, and that of the small one above twice the share.

**Cost.** None without backpressure. An exempt write waits behind the backlog, and one above 256 KiB is never exempt.

**Independent test.** A model that did not write the fix ran a flood, small writes of four other tenants, five kills and a backup. Every acknowledged small write existed and no refused one did. 100 of 1,446 small writes still got 429 in that run.
