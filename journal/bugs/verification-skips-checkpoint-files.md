# Digests and the scrub missed damage that a restart would meet

**Found by** a model that tested storage faults and one that reviewed the code's assumptions. Neither wrote any of the code.

**Symptom.** The `.state` file of each replica was damaged in turn. Digests were equal and health was green, and after a restart the
shard had no intact replica. The scrub also missed a damaged block of a cached file. A missing `.building` file failed every checkpoint,
so the WAL grew without bound.

**Cause.** Verification covered the segments of the current view, not the files of the last checkpoint, and read through the page cache.
A failed checkpoint was always retried.

**Fix.** Digests and the scrub also verify the newest checkpoint's files by their paths, and the scrub those of the metadata. After a
failure the replica writes a new checkpoint, which repairs a state file even without a peer; if that is damaged too, it is rebuilt.
Verification first drops the file from the page cache. A checkpoint that misses a file marks its replica as damaged. For that,
`IndexError::Io` now exposes its source, which had also hidden a full disk from the applier.

**Tests.** `digest_and_scrub_repair_the_state_file_of_the_last_checkpoint`, `replica_with_a_missing_temporary_segment_is_repaired` and
`verification_reads_the_disk_instead_of_the_page_cache`.

**Cost.** Digests, the scrub and the verification of received files read the disk.

**Independent test.** A model that did not write the fix flipped bytes in the segment, state and chunk files of an only replica, each
followed by a digest and a restart. All were repaired, until [the last byte of a chunk](chunk-trailer-stops-only-replica.md) ended the
test.
