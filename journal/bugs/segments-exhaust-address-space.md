# Segments abort a node under an address space limit

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** Under a `ulimit -v` of 12 GiB, a node with 2,048 shards aborted with 783 MiB resident and 45 MiB of index files.

**Cause,** from reading. `Region::new` maps each file's size plus 2 MiB, and at least 4 MiB. No budget counts that, and a failed mapping aborts the process.

**Fix.** A node refuses to start under any limit of its address space. Its mappings grow with its data on disk, which a follower cannot refuse, so no figure stays sufficient.

**Test.** `test_node_refuses_to_start_under_an_address_space_limit`. It replaces an expected failure that accepted this refusal too, but first loaded 1,024 shards.

**Cost.** A node with little data used to run under a large `ulimit -v`. Its operator now has to use `--memory-limit` or a cgroup.
