# One damaged block at the end of a file stopped an only replica

**Found by** a model that listed the manual's promises. It wrote none of the code.

**How it showed.** The guarantees say that an only replica repairs one damaged block. If that was the last block of a segment or a state file, and the node was down, the shard stayed unavailable.

**Cause.** The last block has the file's directory, which locates the parity blocks.

**Fix.** From version 5, a file with parity has a second copy of its directory, which ends at the block boundary before the first. An empty section announces it, so that files with and without it have different names, and replicas do not compare them. The next verification rewrites the damaged copy. [Chunk files](chunk-trailer-stops-only-replica.md) already had their own repair.

**Tests.** `test_only_replica_repairs_the_last_block_of_each_file_after_a_stop`, which failed before, and `any_one_damaged_or_unreadable_byte_of_a_closed_file_with_a_directory_copy_is_repaired`.

**Cost.** A change of the file format, and up to two blocks for each file with parity. Earlier files get the copy only when they are rewritten, so a case of the first test is an expected failure.

**Independent test.** A model that wrote none of the fix found two gaps after an upgrade. The files that a lower `replicas` rewrote had no copy, because the build took the version of the old segment. It now takes the shard's.
`test_lower_replica_count_gives_upgraded_segments_a_directory_copy` shows that. And the manual's remedy, a reindex, does nothing with equal settings, which the manual now says.
Letting it replace such a collection was undone: the simulator then found a reindex that its client had not expected, by reading because a repeated request had met the rise of the version.
