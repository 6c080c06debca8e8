# External versions and feed deletions were forgotten early

**Found by** a model that compared the manual's promises with their history, and wrote none of the code.

**Symptom.** A late put restored a deleted document after 1 hour instead of 7 days, or at once after a write without
`external_version`. Feed cursors expired within seconds on a node that was short of memory.

**Cause.** Both tables were in memory, so a capacity and `TrimDeletions` had to bound them. A live document's version existed only
in its metadata.

**Fix.** A full chunk leaves the memory once a checkpoint has stored it, and memory pressure requests that checkpoint. External
versions use the table of idempotency keys, which keeps 8 bytes for each stored record. From version 3 on they have no capacity, and
a write that removes or lowers a live document's version records it like a deletion's. Copying it into the new metadata was rejected,
because a put would no longer replace the whole document.

**Tests.** `any_number_of_versions_is_kept_for_7_days_in_files`, `a_write_without_an_external_version_does_not_lower_it`.
`retained_deletions_move_to_files_and_external_versions_refused_past_their_memory` replaces a scenario that required the early
expiry. It keeps the bound on memory and the refusal.

**Cost**, not measured. A versioned write of a deleted document reads a file of 32 KiB, and a feed reader one for each 32 KiB of
older deletions. A put or delete without a version reads the old metadata. Documents that a mass deletion removed cannot be loaded
again with the same external versions for 7 days.

**Independent test.** A model that did not write the fix checked versioned and unversioned writes against a model through upgrades,
rollbacks, reindexes, kills and partitions, and restored an incremental backup with a base of version 2. No late put applied. It found that
[repeated deletions stalled a shard](repeated-deletions-stall-shard.md).
