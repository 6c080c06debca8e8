# An incremental backup trusted log positions and earlier files

**Found by:** models that tested the operator's tools, and wrote none of the code.

**Symptom.** After all nodes had returned to a copy of their disks, `backup` exited with 0 and lacked 50 of 200
documents, or held those of the discarded history. It also built on damaged objects.

**Cause.** A position or version does not identify a history, and a size does not show that a file is intact.

**Fix.** A backup reads the previous one and all documents, and compares their contents. It stores a shard anew if a
file is damaged or a version has another content. A tenant's restore checks the whole shard.

Content hashes in the export's fingerprints would save the transfer, but need a new message and manifest, and would not
protect clusters of the earlier versions.

**Test.** `test_backup_after_a_return_to_a_disk_copy_has_the_new_history` and `test_backup_builds_on_no_damaged_object`.

**Cost.** An incremental backup stores as little as before, but reads as much as a full one and a check. It holds about
50 bytes per document of the shards in progress. A tenant's restore reads all chunks. Not timed.

**Independent test.** A model that did not write the fix damaged each object in turn, and restored 12 successive backups
that were taken under writes and node faults. Every next backup was intact, and no acknowledged write was missing.
