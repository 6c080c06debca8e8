# The importer stores every cell, or stops and names it

**Problem.** Models that wrote none of the code found six ways in which `import` changed or dropped cells with exit status 0: a row taken for the header,
an unnamed column, a null text column in a patch, and the Parquet types period, duration and 128-bit integer.

**Header.** Three earlier fixes each adjusted how a record's names are counted. One predicate, `could_be_header_of`, replaces them: a line above the chosen header
is a title unless it has the same width, two names, and either the chosen line has a number or date, or it has none itself and is not merely padded. The error suggests `--header-line`.

| Option | Result |
|---|---|
| Always take line 1 | Refuses every file with a title, which users really save |
| Refuse whenever an earlier line has the same width | Refuses every title that a spreadsheet has padded with delimiters |
| The predicate | Keeps all titled files of the existing tests, and refuses the three ambiguous ones |

**Unnamed columns** become `column_N`, a data frame's row numbers too: telling those from ids would be another guess. My first version stored any value under a trailing unnamed column.
Then `1,Hello, world,` below `id,text,` would have lost half of its text, so a row that is longer than the header is still rejected.

**Parquet.** A period, a duration and a 128-bit integer have no Parquet annotation; only `ARROW:schema` names them. The `arrow` feature of the `parquet` crate would add Arrow's array crates to
the build just to read that schema. `polars-arrow-format` has only the generated message types. Durations could become ISO 8601 strings, but those cannot be filtered by range, and a number needs a unit that
only the user can choose. So the import stops, and names the unit.

**Tests.** `tests/test_import_cells.py`.

**Cost.** One search for the `op` column per CSV row, and one pass over the schema per Parquet file. Not timed.

## Independent check

A model that wrote none of the code converted about 100 files with `9aa8c270`: CSV, JSON, and Parquet from pyarrow, pandas, Polars and DuckDB.
Each fix has a test in `tests/test_import_cells.py` that failed before it.

| Finding | Fix |
|---|---|
| A row such as `Ed,Text` became the header in a file of two columns, or below a blank line, and the rows above it vanished | If only a default name matches, an earlier line with as many names is an error, unless a space follows each of its delimiters |
| pandas stores an index of evenly spaced integers only in the file's metadata, so `set_index("id")` lost the ids | A named range is a column |
| The first of two Parquet columns with one name vanished | The import stops |
| `--type c=string` stored the period `2024-03` as `"650"`, and a 128-bit integer as bytes | Only a number type, or a stored string, lifts the check |
| With CR CR LF, `--header-line` counted other lines than the error did | Both count alike |

## The cases that the check left open

| Case | Fix |
|---|---|
| In a file of one column, a row `text` became the header | The rule for two columns had an exception for one, which is gone. A title above a single column now needs `--text-column` or `--header-line`, since nothing tells it from a header |
| A repeated key of a JSON object or Parquet map kept its last value | The row is rejected, unless the column is ignored |
| A tensor was stored flat, in its physical order | One with several axes, or whose shape is not JSON, stops the import. `--type c=number` asks for the flat list |
| A patch with `"s": null` kept the text fields of `--text-column s.a,s.b` | A null or empty parent counts as null in each of its columns |
