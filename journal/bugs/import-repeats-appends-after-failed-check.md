# `import` applied its appends twice after its last check had failed

**Found by** a model that tested [that check](import-splits-across-alias-move.md), and did not write it.

**Symptom.** A reindex switched during `import --checkpoint`, and `resolve_tokens` then failed transiently. The import exited with 1, and the same command started over.
Also, a resumed import exited with 0 although its first run had written rows to another collection, from which the alias had returned.

**Cause.** The check ran after the checkpoint was removed, and its tokens were only in memory.

**Fix.** The checkpoint has those tokens, and stays until the check has an answer.

**Tests.** `test_import_keeps_its_checkpoint_until_it_has_checked_its_collections` and `test_resumed_import_remembers_the_rows_that_went_to_another_collection`, which failed before.

**Cost.** One token in the checkpoint for each collection id.

**Independent test.** A model that wrote none of the fix ran 30 imports of 300 appends beside reindexes, with 407 failed checks, 23 kills and lost responses. Each
append applied once.
