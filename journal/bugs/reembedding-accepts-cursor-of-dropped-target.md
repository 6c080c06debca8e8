# `reembed_documents` accepted a cursor after its target was created again

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** It returned normally with 1 of 1,000 documents.

**Cause.** Nothing compared the cursor with the target.

**Fix.** The cursor has the token of a write, which a resumed call resolves.

**Test.** `test_copy_refuses_the_cursor_of_a_dropped_target` in `python/tests/test_changes.py`.

**Cost.** One request for each resumed call.

**Independent test.** A model that did not write the fix reran the finder's script, resumed after a reindex and with keys that may only
write, and found nothing.

## A cursor from before the first write

A model that read the code found that such a cursor had no token, so any target accepted it, and kept documents that the source had deleted.
A call without a cursor now begins with a token that stands for no write, which costs one request. The test is
`test_cursor_from_before_the_first_write_keeps_no_deleted_document_in_another_target`.

**Independent test.** A model that wrote none of the fix resumed from such cursors after a kill, with targets that were reindexed, restored,
recovered by force, or created with `first_epoch` or 1,024 shards. None was refused, nor was a cursor that b27c869's client had stored.
