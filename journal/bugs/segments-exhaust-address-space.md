# Segments abort a node under an address space limit

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** Under a `ulimit -v` of 12 GiB, a node with 2,048 shards aborted with 783 MiB resident and 45 MiB of index files.

**Cause,** from reading. `Region::new` maps each file's size plus 2 MiB, and at least 4 MiB. No budget counts that, and a failed mapping aborts the process.

**Open:** no fix has been tried yet.

**Test.** `test_segments_abort_no_node_under_an_address_space_limit`, an expected failure.
