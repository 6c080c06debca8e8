# `import` refused an export of one document

**Found by** a model that tested the clients and commands, and wrote none of the code. b27c869 imports such files.

**Symptom.** The document passed for a data frame if a text field's name was a number, and for a wrapper if it had no text and its metadata had a list of
objects with `id` and `text`.

**Cause.** [The checks of a file's only object](import-stores-file-as-one-document.md) ignored that it has a single id.

**Fix.** An object with a single id is no data frame, and the lists in its metadata column are no rows.

**Test.** `an_export_of_one_document_is_one_row` in `import_values.rs`.

**Cost.** A wrapper with an id that has its rows inside `metadata` is one document unless `--rows-key` names them, as in b27c869.

**Independent test.** A model that wrote none of the fix reran the finder's script, which passes, and saw the test fail on an earlier build.
