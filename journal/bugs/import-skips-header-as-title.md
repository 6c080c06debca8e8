# The real header was skipped as a title

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** Below `format,body,`, the row `Text,…` became the header, and the rows up to it vanished.

**Cause.** Five heuristics decided whether a line above the best match was a header.

**Fix.** A line above the header may be one cell, or a phrase such as `Tickets, March 2024`. Any other stops the import, and the message names both lines.

**Tests.** `test_line_with_several_cells_is_the_header_or_stops_the_import` in `tests/test_import_cells.py`. Four older tests expected a title of several cells to be skipped. They now expect the message, and the same rows with `--header-line`.

**Cost.** A file with a title such as `Exported by,Jo` needs `--header-line`. Before the last refinement, the finder's fuzzer of misleading files had 46 misread files of 1,500 instead of 57. In 13 of the 14 that I read, a title above the table names `id` or `text` itself, and so is the header by the rule. The refinement refuses the other one.

**A later variant.** A model that tested the next fix of this rule showed that `Name, Address 1, Channel` was skipped as a title with a date, a regression. A phrase as wide as the header below it is now a title only if it has two cells, and a year or two known names below it. The test is `header_with_spaces_after_its_commas_is_no_title`.
