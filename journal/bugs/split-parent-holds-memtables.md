# An unreleased parent holds memory that other collections need

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** A shard whose patches took 183 of 256 MiB was split while one node was down. Bulk writes to another collection then got 429 for all 30 s tried.

**Cause,** from reading. `reclaim_memtables` selects the parent first, and counts its bytes as freed. The parent ignores that entry, so no other shard is sealed.

**Fix.** The reclamation skips parents. From version 5, [a split now leaves no parent](../design/split-parent-removal.md) once its children have majorities, which frees the memory.

**Test.** `test_unreleased_parent_leaves_memory_for_other_collections`.
