# Reads from disk take all file descriptors

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** With a limit of 1,024 open files, 600 shards and a small cache, one client's reads raised the open files from about 680 to 1,024. The node then accepted no connection.

**Cause,** from reading. `get_direct_descriptor` opens a second descriptor for each segment, without a budget, and keeps it as long as the segment.

**Open:** no fix has been tried yet.

**Test.** `test_reads_from_disk_leave_descriptors_for_clients`, an expected failure.
