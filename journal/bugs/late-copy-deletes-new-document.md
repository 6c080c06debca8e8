# A delayed request of `reembed_documents` deleted a later document

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** A proxy held a call's deletion. A new call without a cursor finished, the alias moved, and a writer created the id again. The held request then deleted that document.

**Cause.** [The fence of a new call](late-copy-restores-deleted-document.md) refused only puts, and its feed had no earlier deletion.

**Fix.** The fence also refuses the deletion of an existing document. A call that still runs repeats it if the source lacks the document.

**Tests.** `test_delayed_deletion_removes_no_document_that_was_written_after_a_call_without_a_cursor` and `test_fenced_copy_repeats_its_deletion`.

**Cost.** Up to three more lookups for a copied deletion.

**Independent test.** A model that wrote none of the fix saw `test_fenced_copy_repeats_its_deletion` fail with the earlier client. After concurrent copies under
delayed requests, kills and reindexes, no target differed from its source.
