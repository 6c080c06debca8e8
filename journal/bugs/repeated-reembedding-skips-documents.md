# `reembed_documents` returned normally without having copied all documents

**Found by** a model that tested the fixes of backups and re-embedding, and wrote none of them.

**Symptom.** A copy into an emptied target failed and was started again without a cursor. It returned with 5 of 20
documents. A copy from a source that had been created anew left the earlier source's texts.

**Cause.** Every conflict with an earlier copy was ignored. Only the cursor knew that the target had been empty, and
versions of different sources were compared.

**Fix.** A call that finds the target empty first resets the source version of each of the source's documents, which
writes none. A conflict with a higher version than the source has now raises `VersionConflictError`.

**Test.** `test_failed_copy_into_an_emptied_target_can_start_again` and `test_copy_from_another_source_is_reported`.

**Cost.** A first copy reads the source twice, and the target keeps 8 more bytes per document for 7 days. Not timed.

A first version reset the source versions before it saved a cursor, so a failure in that pass left none to resume from.

**Independent test.** A model that wrote none of the fix copied 184 times into an emptied, recreated or reindexed target, also from recreated sources, and restarted
191 failed calls with or without a cursor. Every target equalled its source.
