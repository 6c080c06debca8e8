# `import` reported success after dividing its rows between two collections

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** The alias moved during an import. It reported 1,000 rows and exited with 0, and each collection had 500.

**Cause.** Only a resumed import compared its tokens with the collection.

**Fix.** If its rows went to several collection ids, it resolves a token of each at the end. That tells a reindex from a replaced collection.

**Test.** `test_import_fails_only_if_its_rows_went_to_several_collections`.

**Cost.** A request for each id in that case. An import through an alias that moves now fails even if something else has copied its earlier rows.

**Independent test.** A model that wrote none of the fix reindexed during imports with limited keys, which succeeded. It found [two gaps of the
check](import-repeats-appends-after-failed-check.md), which are fixed.
