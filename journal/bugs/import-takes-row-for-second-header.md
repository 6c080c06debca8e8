# `import` took the row `type,Type,text` for a second header

**Found by** a model that tested [the check for a second header](import-drops-csv-values.md), and did not write it.

**Symptom.** Below `id,text,type`, that row stopped the import before it wrote.

**Cause.** A column's name as the id, and a second name, sufficed.

**Fix.** A row that repeats its id in another cell is data, unless it names the id column exactly once, as a header with a list column does.

**Test.** `a_row_that_repeats_a_column_name_as_its_id_is_no_header` in `import_values.rs`.

**Cost.** A second header without an id column that repeats its first name is read as a row. `type,Kind,text` is still refused, because it is also
the header of a file without ids. The message names both readings.

**Independent test.** A model that wrote none of the fix compared 711 valid CSV files, with quotes and with column names as cells, with the build
before. None was newly refused or read otherwise, and 8 were newly accepted with the right texts.
