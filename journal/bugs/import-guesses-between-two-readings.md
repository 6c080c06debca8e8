# `import` guessed between two readings of a file

**Found by** models that tested the earlier checks for [stray quotes](import-joins-rows-with-words-as-ids.md) and
[data frames](import-stores-file-as-one-document.md), and wrote neither.

**Symptom.** With exit status 0, the rows between two stray quotes became one document if another cell needed its quotes, or if one of the
rows had an empty text. A data frame with words as its index, or with lists as its columns, became one document.

**Cause.** Each file is valid in both readings, and weak evidence chose one.

**Fix.** A record is refused if each of its lines is a valid row, and a delimiter inside its quotes neither precedes whitespace nor groups
thousands. Other quoted cells excuse it only if those rows would have a class of id that the file lacks: numbers, words, or phrases.
A file's only JSON object is refused if all of its values are objects with the same keys, or lists of one length. Both messages name the way to choose.

A quoted cell whose delimiters all precede spaces, and any in a file of one column, is still read as RFC 4180 says: refusing those would refuse ordinary mail.

The four data sets were written as CSV with a line for each sentence, with words as ids and without ids. Two of those 12 files need `--trust-quotes`,
against one before: each has a cell whose lines are all valid rows, by `5,3%` and by `&amp,fix`. To refuse fewer, a file without ids uses the classes of
another column, and the older check for regular lines spares prose too.

**Test.** `other_quoted_cells_do_not_hide_stray_quotes` and `a_data_frame_is_not_taken_for_one_row` in `import_values.rs`. An older test had asserted the joined rows.

**Cost.** A table with words as ids and the cell `"Hello\nThanks,Jo"` as its only other column needs `--trust-quotes`. A file of one row with nothing but a
text of named fields or paragraphs must be an array.

**Independent test.** A model that wrote none of the fix imported 266 valid tables with awkward cells of several lines, of which 12 newly need
`--trust-quotes`, none with numbers as ids. It found that [ditto marks](import-misses-stray-quotes-of-one-cell.md) now joined rows. JSON Lines
whose rows have nothing but a text with numbered fields must now be an array too.
