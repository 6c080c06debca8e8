# With a write-only key, `reembed_documents` copied nothing into an emptied target

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** After a copy and a `delete_tenant` in the target, a new call returned normally with 0 of 100 documents.

**Cause.** A call that may not read the target cannot find it empty, so the earlier copies count. It took their conflicts for later edits, and ignored them.

**Fix.** Such a call raises `VersionConflictError` when a put conflicts with a copy of the same version. The message names the missing action.

**Test.** `test_copy_with_a_write_only_key_skips_no_document_of_an_emptied_target`.

**Cost.** With such a key, repeating a copy also fails if a writer has edited that document in the target. The first such conflict of any call takes one more request.

**Independent test.** A model that wrote none of the fix repeated 24 copies with five kinds of key, also after a reindex of the target. Each call into an emptied
target copied all documents or raised `VersionConflictError`, and no other call failed.
