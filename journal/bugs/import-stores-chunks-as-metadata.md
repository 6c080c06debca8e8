# One row's chunks silently became metadata

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** A row with a further key in one chunk was imported, and no search found it by its chunks.

**Cause.** The meaning of the column was decided for each row.

**Fix.** The column means chunks in every row, and another form is rejected. `--chunks-as-metadata` keeps it as metadata. Rows that have only chunks are no longer taken for wrappers of rows.

**Tests.** `test_column_chunks_has_one_meaning_in_all_rows` and `test_rows_with_only_chunks_are_not_taken_for_wrappers` in `tests/test_import_cells.py`. The older test of such values now passes the option.

**Cost.** A file whose column `chunks` is metadata needs the option.

**What its tester found.** A model that wrote none of the fix found two regressions: a null in `chunks` hid a missing text column, and `--text-column=chunks.text` made metadata of the chunks' vectors. `test_chunks_column_hides_neither_a_missing_text_column_nor_vectors` tests both. A file `{"chunks": [...]}` now needs `--rows-key` if that list holds its rows.
