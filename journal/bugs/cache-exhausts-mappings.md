# With strict overcommit, the block cache ran out of mappings

**Found by** a model that reviewed the code's assumptions. It was not run with `vm.overcommit_memory=2`, which affects the whole machine.

**Symptom and cause.** That mode ignores `MAP_NORESERVE`, so each isolated loaded block stays two mappings and committed memory, also after
its eviction. About 32,000 of them abort the node.

**Fix.** In that mode, an eviction maps its range anew, and each load takes at least 1/16,384 of the capacity.

**Test.** `scattered_reads_with_strict_commit_take_a_bounded_number_of_mappings` maps without `MAP_NORESERVE`, which has the same effect in
every mode, and counts the mappings.

**Cost.** In that mode the cache holds fewer scattered blocks, and at most 32 GiB.

**Independent test.** A model that wrote none of the fix showed a node the value 2 through a private mount, and read 536,000 scattered documents
through a cache of 32 MiB. All were right, with at most 7,611 mappings. The kernel's own mode was not changed.
