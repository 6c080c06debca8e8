# `import` dropped a text column, digits and a second header

**Found by** a model that tested the clients and commands, and wrote none of the code.

| Symptom | Cause | Fix |
|---|---|---|
| An id column that `--text-column` also names was not searchable | The id and the tenant were removed from the row first | A text column stays |
| `01.10` became 1.1, and `+1.2025550140` a fraction | A code could have no point | Both make their column one of strings, unless it is named like an amount |
| A second header with a renamed column became a document, and later values got the wrong keys | A header needed every name | A row with a column's name as its id, and a second name, stops the import |

**Test.** `an_id_or_tenant_may_also_be_a_text_column`, `a_code_with_a_point_keeps_its_digits` and `a_second_header_with_other_columns_is_refused` in `import_values.rs`.

**Cost.** Under any other name, amounts such as `07.50` need `--type`. A real row with the id `id` and the text `text` must be imported from JSON.

**Independent test.** A model that wrote none of the fix reran the three cases, which passed, and compared other files with b27c869. One cell `09.99` made a
column `price` strings, so the name now decides; `a_padded_or_signed_amount_is_a_number` failed before. A real row was [refused as a header](import-takes-row-for-second-header.md).
