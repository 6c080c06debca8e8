# `import` overlooked an array of rows

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** Of `{"tickets": […], "articles": […]}` it imported only the tickets if they exceeded 32 MiB. If a file's first page had no tickets, it imported only comments.

**Cause.** The search for arrays ended at the size of a row, and used only the first top-level value's candidates.

**Fix.** It reads the whole file, and ranks the arrays of all pages together.

**Test.** `every_array_of_a_file_may_hold_the_rows` in `import_values.rs`.

**Cost.** Without `--rows-key`, a large file with arrays inside an object is read once more. If it is one truncated line, it now needs `--rows-key`, as a small one does.

**Independent test.** A model that wrote none of the fix reran the three cases, which passed.
