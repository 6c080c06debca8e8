# Reads from disk take all file descriptors

**Found by** a model that tested resource limits. It wrote none of the code.

**How it showed.** With a limit of 1,024 open files, 600 shards and a small cache, one client's reads raised the open files from about 680 to 1,024. The node then accepted no connection.

**Cause,** from reading. `get_direct_descriptor` opens a second descriptor for each segment, without a budget, and keeps it as long as the segment.

**Fix.** Those descriptors get a sixteenth of the limit, and the threads' io_urings another. The highest eighth of the numbers is reserved for files and peers: the system assigns the lowest free
number, so an optional descriptor or a client's connection with a higher one is closed at once. That needs no count of the other descriptors.

**Elsewhere.** By reading, a replica that could not open a segment for lack of descriptors was reported as damaged. It now retries, and a node refuses to start under a limit that its segments exceed.

**Tests.** `test_reads_from_disk_leave_descriptors_for_clients`, which was an expected failure, and `test_start_names_the_file_limit_that_its_segments_need`.

**Cost.** Further segments are read through the page cache. Under a limit of 20,000, that begins at 1,250 segments.

**What its tester found.** A green node with 896 segments under a limit of 1,024 refused its next start, because the start demanded a reserve that a running node may use up. The count of files
also includes replaced segments. Now the start only warns, and lowers the clients' share to what the segments leave. It fails only if the segment files alone fill the limit and a file really cannot be opened.
The test is `test_node_restarts_under_the_file_limit_that_it_has_run_under`.

**Still open.** Each segment keeps its own descriptor, so a running node's data can outgrow the limit. Builds and purges then fail until the node restarts with a higher one. The expected failure is
`test_segments_of_a_running_node_stay_within_the_file_limit`. Closing idle segments was not tried, because views keep reading files that have been removed.
