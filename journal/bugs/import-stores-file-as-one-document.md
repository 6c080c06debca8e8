# `import` stored a whole JSON file as one document, and a second header as a row

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Cause.** One column among its keys made a top-level object a row, also a wrapper with a `description` or a data frame's columns.
Nothing compared a CSV row with the header. `15.03.24` counted as a version even with `--type`.

**Fix.** A file's only object is refused if it has row numbers below a text column, or lacks the id or the text that its array's
objects have. A repeated header is skipped, and a declared date may be short.

**Test.** The last four tests of `import_values.rs`.

**Cost.** Such an object must be enclosed in an array to be one row.

**Independent test.** A model that did not write the fix reran the finder's script, which passes. A data frame with words as its index was
still one document, because it equals a row with named text fields; it is [now refused](import-guesses-between-two-readings.md). A second header in another case or order was a row, and is
now skipped or refused (`a_second_header_may_differ_in_case_but_not_in_order`). A file of one real row that resembles a wrapper is refused.
Another model found that a second `sep=;` line was a row, as was a header that differs in the case of letters beyond ASCII. Both are now
skipped, and that test covers them.
