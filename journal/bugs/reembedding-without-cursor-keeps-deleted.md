# A second `reembed_documents` without a cursor kept deleted documents

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** After `embed` failed once, a new call returned normally, and the target kept 80 of 200 documents that had been deleted.

**Cause.** A feed from the beginning has no earlier deletion, and nothing compared the target with the source.

**Fix.** Such a call first looks up the target's ids in the source, and raises before it writes if one is missing. Deleting them was
rejected: nothing tells an old copy from a document of another writer, so a mistaken target would lose its data.

**Test.** `test_copy_without_a_cursor_refuses_a_target_with_deleted_documents` in `python/tests/test_changes.py`.

**Cost.** One pass over a target that is not empty. A key that may not read the target gets no check.

**Independent test.** A model that did not write the fix reran the finder's script, which now gets the error, and ran two copies under
faults, whose target equalled the source. A copy that starts while another one lags gets the error too.
