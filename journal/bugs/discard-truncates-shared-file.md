# A full follower could truncate a file that another shard still read

**Found by** a model that read the code of release 0.4.0.

**How it showed.** It was not observed.

**Cause.** A replica that discarded its files for a snapshot truncated each one that had no other link. A sibling that had removed its own link could still have the file open in a view, and would then report damage.

**Fix.** No file is truncated. The discarded replica closes its own descriptors, so the space returns with the last reader.

**Tests.** `discarded_file_stays_readable_for_a_group_that_has_removed_its_own_link` and `closing_the_files_of_one_index_leaves_them_readable_for_another`.

**Cost.** A read lock and a reference count for each read that misses the cache. It was not measured.
