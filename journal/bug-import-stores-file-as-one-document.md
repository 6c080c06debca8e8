# `import` stored a whole JSON file as one document, and a second header as a row

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Cause.** One column among its keys made a top-level object a row, also a wrapper with a `description` or a data frame's columns.
Nothing compared a CSV row with the header. `15.03.24` counted as a version even with `--type`.

**Fix.** A file's only object is refused if it has row numbers below a text column, or lacks the id or the text that its array's
objects have. A repeated header is skipped, and a declared date may be short.

**Test.** The last three tests of `import_values.rs`.

**Cost.** Such an object must be enclosed in an array to be one row.
