# An unreleased parent holds memory that other collections need

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** A shard whose patches took 183 of 256 MiB was split while one node was down. Bulk writes to another collection then got 429 for all 30 s tried.

**Cause,** from reading. `reclaim_memtables` selects the parent first, and counts its bytes as freed. The parent ignores that entry, so no other shard is sealed.

**Open:** no fix has been tried yet.

**Test.** `test_unreleased_parent_leaves_memory_for_other_collections`, an expected failure.
