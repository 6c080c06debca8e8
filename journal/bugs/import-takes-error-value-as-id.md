# Rows with the id `#REF!` replaced each other

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** 51 rows were imported as 6 documents, with exit status 0.

**Cause.** Eight spellings of a missing value were listed.

**Fix.** A pattern covers spreadsheets' error values in any language, and other programs' null. No pattern is complete, so the summary also counts the rows that replaced an earlier one.

**Tests.** `test_error_values_are_no_ids_or_tenants` in `tests/test_import_cells.py`, and `test_import_counts_replaced_rows_and_stores_many_chunk_vectors`.

**Cost.** 8 bytes of memory for each imported row. A resumed import counts only among its own rows.
