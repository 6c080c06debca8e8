# A restore failed from a directory with one free block

**Found by** a model that followed up one failure in another's 57 restores from full directories.

**Symptom.** `restore` created the collection and ended with `No space left on device`. It succeeded with no free block, and with two.

**Cause.** A restore could do without its first record, but not without the second, which has the collection's token.

**Fix.** Both are optional.

**Test.** `test_restore_succeeds_from_a_directory_with_one_free_block`, which failed before. The finder wrote the fix.

**Cost.** Only the cluster records such a restore. A stored record must still be cleared, which an S3 server that fills up meanwhile can refuse.

**Independent test.** A model that wrote none of the fix restored two collections 42 times from tmpfs and ext4 with 0 to 6 free blocks. Each restore
and the next backup succeeded.
