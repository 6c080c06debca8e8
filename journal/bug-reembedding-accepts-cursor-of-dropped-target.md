# `reembed_documents` accepted a cursor after its target was created again (partly open)

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** It returned normally with 1 of 1,000 documents.

**Cause.** Nothing compared the cursor with the target.

**Fix.** The cursor has the token of a write, which a resumed call resolves.

**Test.** `test_copy_refuses_the_cursor_of_a_dropped_target` in `python/tests/test_changes.py`.

**Cost.** One request for each resumed call.

**Independent test.** A model that did not write the fix reran the finder's script, resumed after a reindex and with keys that may only
write, and found nothing.

**Still open.** A model that read the code found that a cursor from before the first write has no token, so any target accepts it. In another target that has documents,
the call omits the check for those that the source lacks, and a deleted one stays. Repeating that check on resumption would not bind the cursor's `empty_at` or its generation,
and no fix was built. The expected failure is `test_cursor_from_before_the_first_write_keeps_no_deleted_document_in_another_target`.
