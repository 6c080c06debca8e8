# Two text columns got one field name

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** `--text-column Body,comments.body` stored only the comments.

**Cause.** Paths were shortened by a comparison with letter case, but columns were found without it.

**Fix.** A path keeps its full name if another column has its last key. The final names are checked for duplicates.

**Tests.** `test_text_columns_get_distinct_field_names` in `tests/test_import_cells.py`.

**Cost.** None measured.
