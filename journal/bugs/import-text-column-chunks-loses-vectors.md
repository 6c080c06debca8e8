# `import --text-column chunks` stores the vectors as metadata

**Found by** a model that tested the clients and deletions, and wrote none of the code.

**How it showed.** The import exited with 0, and no vector search found its documents. Release 0.4.0 kept the vectors as chunks.

**Cause.** A regression. The remaining vectors stayed chunks only if the option named `chunks.text`.

**Fix.** They also do if it names the whole column.

**Tests.** `test_chunks_column_hides_neither_a_missing_text_column_nor_vectors`.

**Cost.** None measured.
