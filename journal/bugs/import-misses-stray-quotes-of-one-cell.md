# `import` missed stray quotes beside a valid quoted cell, and ditto marks

**Found by** two models that tested [the check for stray quotes](import-guesses-between-two-readings.md), and did not write it.

**Symptom.** With exit status 0, two rows became one if either had a valid cell of several lines, or if each had a lone `"` as its text.

**Cause.** The check split the whole record at every line break, so a valid cell made the lines incomplete. What lies between two ditto marks looked like prose.

**Fix.** Each cell of several lines is also read alone, as if only its own quotes were stray. A cell that starts and ends with a delimiter or a line break is no prose.

**Test.** `stray_quotes_are_found_beside_valid_quoted_cells_and_as_ditto_marks` in `import_values.rs`, which failed before. Of random files with ids and two
stray quotes, 9 of 497 were joined before and 0 of 387 after. None of 407 valid files with ids was refused.

**Cost.** A few more valid files need `--trust-quotes`. Without ids, 7 of 180 such files are still read as RFC 4180 says, such as `"5 inch,⏎screen 24",`, which has the form of a greeting.

## Prose between stray quotes

**Fix.** Prose is ambiguous too if its lines are complete rows, and another record has a quote that is neither doubled nor around a cell. No RFC 4180 writer leaves
one, so no valid file is refused. `an_unescaped_quote_shows_that_quotes_around_prose_may_be_stray` tests it.

**Open.** Without that evidence no fix is possible. Python's `csv.writer` writes the one cell `5 inch⏎screen 24` as the same bytes that the two rows
have, so any rule that splits or refuses them does that to a valid file. `test_import_reads_two_rows_or_refuses_the_file` is an expected failure.

What stayed open is now part of the [fault model](../../docs/guarantees.md#cases-that-cannot-be-detected), and has no expected failure.
