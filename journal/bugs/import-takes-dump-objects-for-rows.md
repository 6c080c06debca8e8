# The objects of other systems' dumps were taken for rows

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** Chroma's `get()` dump became one document, and the action lines of Elasticsearch's bulk format became empty documents.

**Cause.** A table by columns was recognized only if all of its columns had one length, and action lines not at all.

**Fix.** Both stop the import before it writes.

**Tests.** `test_dump_whose_objects_are_no_rows_is_refused` in `tests/test_import_cells.py`.

**Cost.** None measured.
