# `import` joined the rows between two stray quotes if the ids were words

**Found by:** the model that wrote [the first check for stray quotes](import-misreads-csv-structure.md).

**Symptom.** In a file with the columns `id,text`, the rows from `alpha,"broken screen` to `gammas,monitor 27"` became one document,
with exit status 0.

**Cause.** The file is valid CSV. The check needed similar ids, tabs, or three lines of three cells as evidence.

**Fix.** A record is ambiguous if each of its lines is also a row of the table, and no line's commas look like those of prose. The
import then stops before it writes, unless another record has quotes around a delimiter or a line break: a writer that quotes cells
leaves no stray quotes.

**Test.** `stray_quotes_are_found_between_rows_with_words_as_ids` in `import_values.rs`.

**Cost.** A valid file whose only quoted cells are such records needs `--trust-quotes`.

**Independent test.** A model that did not write the fix confirmed the refusal. Rows are still joined if another cell of the file needs its
quotes, and a valid file whose only quoted cell is `"Hello\nThanks,Jo"` needs `--trust-quotes`.
