# A hidden external version was exported after its document's deletion

**Found by** a model that read the code. Another reproduced it.

**Symptom and cause.** `export_deleted_versions` checked a key's `tenants` and `filter`, but not whether it hides `metadata._external_version`.

**Fix and cost.** Such a key gets a 403 for a page with versions, so it cannot re-embed a collection that has them.

**Test.** `test_hidden_external_version_is_not_exported_after_a_deletion`.

**Independent test.** A model that wrote none of the fix sent seven kinds of read with such keys after deletions and an overwrite. No response had the version.
