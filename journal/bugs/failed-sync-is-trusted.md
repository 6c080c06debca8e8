# Bytes whose sync had failed were later trusted from the page cache

**Found by** a model that reviewed the code's assumptions, and reproduced on ext4 by another. Neither wrote any of the code.

**Symptom.** One `fdatasync` failed during the move of an only replica: health was green, and after a remount the replica was
damaged. A node that aborted after a failed WAL sync restarted and acknowledged writes, and after a remount it could not start.

**Cause.** After a failed sync, Linux keeps the pages readable and marks them clean. The next attempt or process verified them
through the cache, and its own sync succeeded without writing them. The simulated disk had no such state.

**Fix.** Whoever builds on bytes that it has not synced itself writes them again first: the last batch when the WAL opens, the last
9 MiB of a partly received file when its transfer resumes, and both identity files when they open. The simulated disk now keeps the
lost sectors of half of its failed syncs readable.

All other syncs and renames were read too. Segments abort the process, and state, chunk and metadata files get a new temporary file.
Three directory syncs were missing: after the rename of `export`, after those of the credentials' files, and when the move of a
snapshot's files is repeated after its last rename.

**Tests.** `batch_that_is_replayed_after_its_sync_failed_survives_power_loss`,
`a_file_whose_sync_failed_is_durable_before_the_only_other_replica_is_removed`,
`identity_survives_a_failed_sync_and_a_power_loss_during_the_next_save`, and `tests/test_output_durability.py`.

**Cost.** A start writes one batch again, and syncs three directories for each replica that has ever received a snapshot.

**Independent test.** A model that did not write the fix failed the syncs of a one-node cluster under load with strace, restarted it and
later cut its power. No acknowledged write was lost. That fault does not leave unwritten pages clean, so it only read the code for that
case.
