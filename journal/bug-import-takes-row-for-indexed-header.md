# `import` took a row for the header of a data frame's CSV file (partly open)

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** Below the header `,id,type,body`, a row with the cell `text` became the header when `--text-column` was
missing. The rows up to it were dropped, the others got generated ids, and the exit status was 0.

**Cause.** The index column has no name, so every row had more filled cells than the header, which then passed for a
title.

**Fix.** A blank first cell before two or more names, and no other blank cell, counts as a name.

**Still open.** A header with other unnamed columns can pass for a title. Below `id,,type,body`, a first row with the cell `text` becomes the header, and the exit status is 0.
The same cell in a later row is refused. No fix was tried. `test_import_takes_no_row_for_the_header_below_an_unnamed_column` is an expected failure.

**Test.** `unnamed_index_column_does_not_make_a_row_the_header`.

**Cost.** A title of that shape directly above a header of its width is refused.

**Independent test.** A model that did not write the fix repeated the case, which is refused.
