# Re-embedding overwrote external versions, and kept old vectors

**Found by** models that tested the clients, and wrote none of the code.

**Symptom.** After `reembed_documents`, a newer write of the application was refused, an older one applied, and a late put restored a deleted
document. A second call without a cursor returned normally, but left the first call's vectors.

**Cause.** The copy ordered its writes by sending the source's log indexes as external versions, and ignored every conflict.

**Fix.** A bulk line's `source_version` (`Change::Copied`) orders copies. The table of deleted versions stores it under another key, and the
document is written unchanged. An equal version applies again unless something else has written the document. A call that finds the target
empty passes that position as `empty_at`, which voids earlier copies. Deleted documents' versions are copied as
[for a backup](backup-omits-deleted-versions.md). `if_version` was rejected: it cannot tell a document that was never copied from a deleted one.

**Tests.** `test_copies_keep_external_versions`, `test_repeated_copy_replaces_vectors_but_no_edit_of_the_target`.

**Cost.** It needs cluster version 3. The target keeps 8 bytes of memory per copied change for 7 days, and a write that is delayed for longer is
not refused. A key with `tenants` cannot copy deleted versions, because a hash does not prove its tenant.

**Independent test.** A model that did not write the fix ran two copies at once under versioned writes, kills, pauses
and a reindex of the target. The target equaled the source and refused each document's last acknowledged version. It
found that [repeated copies could skip documents](repeated-reembedding-skips-documents.md).
