# `import` rejected a document with many chunk vectors

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** A row with 500 chunks of 1,536 dimensions exceeded the limit of JSON values.

**Cause.** Only the document's own vector was sent in base64.

**Fix.** One function encodes all vectors of a line, in the dry run too. Those of chunks are base64 from the first request on.

**Tests.** `test_import_counts_replaced_rows_and_stores_many_chunk_vectors` in `tests/test_import_completeness.py`.

**Cost.** Each line is parsed once more; not measured.

The finder's script now stops in its final scroll, which [needs a header](earlier-client-destroys-unknown-fields.md) for a page with chunks. It passed before that rule.
