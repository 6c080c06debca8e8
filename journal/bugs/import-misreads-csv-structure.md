# `import` misread the header or the rows of a CSV file, and exited with 0

**Found by:** models that tested the clients and commands, and wrote none of the code.

**Symptom.** 1,000 rows became 3 documents because a row had the cells `ID` and `Message`. A file with CR terminators
and a line feed in one cell gave no row. A line break in a header cell shifted all columns. Two stray quotes joined
1,000 rows with UUIDs. The ids `1,23457E+15` and `NULL` merged their rows.

**Cause.** The header was the physical line with the most known names, and any line feed chose the terminator. The quote
check needed numeric ids and the same cell count on every line. Only ids with a decimal point were checked.

**Fix.** Header candidates are parsed records, and the header's own end is the terminator. A later record replaces a
usable header only if it is wider and at most two rows lie between; a doubtful pair stops the import with both line
numbers. The quote check takes a majority of lines, fixed-width ids and tabs as evidence. It remains a heuristic,
because such files are valid CSV: two comma-separated columns with words as ids still pass. Missing values and floats
with a comma are no ids.

**Test.** The first four tests of `import_values.rs`.

**Cost.** A title with as many filled cells as the header, directly above it, may be refused. A real id or tenant `NA`
needs `--type`.
Of 1,500 random valid files whose texts are full of tabs and quotes, 4 now need `--trust-quotes`; none did before.

**Independent test.** A model that did not write the fix compared files with titles, mixed terminators and quoted lines
with the previous release. It found [a row taken for a data frame's header](import-takes-row-for-indexed-header.md).
