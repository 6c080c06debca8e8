# An import that had only skipped rows resumed in another collection

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** `import --no-overwrite` skipped 200 existing rows and was interrupted. After a drop and a creation it resumed, and left 100 of 300 documents.

**Cause.** The checkpoint identified its collection by the token of the first write.

**Fix.** A new checkpoint starts with a token from `resolve_tokens?pin_collection=true`. Nodes of earlier releases give none, so there it still takes a write.

**Test.** `test_import_that_only_skipped_rows_does_not_resume_in_another_collection`. **Cost.** One more request at the start.

**Independent test.** A model that wrote none of the fix repeated the case, which was refused, and resumed imports that began after a reindex and a forced recovery.
It found [a regression](checkpoint-misjudges-its-collection.md), which is fixed.
