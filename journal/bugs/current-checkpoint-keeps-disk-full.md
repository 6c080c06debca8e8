# Deletions freed nothing on a full disk whose last checkpoint had all rows

**Found by** a model that looked for tests that fail now and then, and wrote none of the code.

**How it showed.** `test_deletions_free_a_full_disk_whose_documents_are_in_no_segment` failed in 9 of 60 runs on overloaded cores. Another program had filled the disk, and 50 of 60 documents were deleted.
The state file kept its 15 MB for the 15 s of the test, although one of 2.5 MB fitted into the reserve.

**Cause.** [A state file omits purged rows](small-disk-stays-full.md#another-program-fills-the-disk), but nothing asked for the checkpoint that writes it. The test passed only if an earlier checkpoint had failed for lack of space,
and so was being retried. In 4 of the 6 traced failures, that checkpoint had ended before the disk was full.

**Fix.** A build that gets no space on a full disk requests a checkpoint if that shrinks the state file by a quarter.

**Test.** The same one, which now writes a checkpoint before it fills the disk, and pauses the node meanwhile. It then failed in 6 of 6 runs without the fix.

**Cost.** One more checkpoint after such a purge, only on a full disk.

**Still open.** In the other 2 failures, a checkpoint of 15 MB began while the disk was filling. It released most of the reserve file, the other program took that space, and the checkpoint failed.
Under 1 MiB remained, so [no later checkpoint fitted](../../docs/data-directory.md#a-full-disk). The test no longer reaches that race.
