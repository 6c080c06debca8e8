# Backups omitted the external versions of deleted documents

**Found by** a model that compared the manual's promises, and wrote none of the code.

**Symptom.** After a restore, a late put brought a deleted document back.

**Cause.** A shard keeps these versions by hashes of the key, and no route read or wrote them.

**Fix.** Two routes export and import them. A backup stores those up to each shard's position; a later one would refuse the replay of its own
deletion. From version 3 on, a record has a digest of its tenant, which a reindex carries along and by which `--tenant` and exclusions select.
`Command::Import` could not serve, because a shard ignores it after its first write and accepts it while frozen.

**Test.** `test_restore_keeps_the_deleted_versions_of_its_tenants`.

**Cost.** Each backup reads all such versions, and then has manifest version 3, so that no earlier `--keep` deletes their objects. A cluster
at version 2 cannot export or import them. A restore begins their 7 days again.

**Independent test.** A model that did not write the fix restored 12 backups that were taken under versioned writes,
kills and pauses, to other shard counts, and replayed each document's last acknowledged version: all were refused.
Exclusions, damaged objects, deletions from version 2 and ten kinds of API key behaved as documented. It found that [one
node's 404 left the versions out](backup-omits-deleted-versions-after-404.md).
