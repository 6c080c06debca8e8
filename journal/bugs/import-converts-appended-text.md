# `import` converted the text of a CSV column `append`

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** `15.03.2024` was appended as `2024-03-15`, and `42` rejected its row.

**Cause.** The column's type was inferred like that of metadata.

**Fix.** In a table with `op`, the column is of strings unless it holds JSON.

**Test.** `appended_cell_keeps_its_spelling`.

**Cost.** In the puts of such a table, the metadata key `append` is a string too.

**Independent test.** A model that did not write the fix read a date, a number and `N/A` unchanged in a dry run.
