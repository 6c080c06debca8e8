# `import` took a row for the header of a data frame's CSV file (partly open)

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** Below the header `,id,type,body`, a row with the cell `text` became the header when `--text-column` was
missing. The rows up to it were dropped, the others got generated ids, and the exit status was 0.

**Cause.** The index column has no name, so every row had more filled cells than the header, which then passed for a
title.

**Fix.** A blank first cell before two or more names, and no other blank cell, counts as a name.

**Second fix.** A model that audited the known issues showed the same below `id,,type,body`. The blank cells of a record now count if its last cell has a name, and it has three
names, or two with a column of the mapping. `unnamed_inner_column_does_not_make_a_row_the_header` tests it. A title of that shape is refused too, if it is directly above a header of its width that has only one column of the mapping.

**Still open.** `number,,,body` has the form of the title `Tickets,,,2024-01-01`, and so has a header whose last column is unnamed. A first row with the cell `text` then becomes the header,
and the exit status is 0. Refusing such files would refuse ordinary titles. The same cell in a later row is refused.
`lang,type,,text` has the form of the title `Format,Text,,2024-01-01`, so one of its first three rows replaces it if that is full and has the cells `id` and `text`. `test_import_takes_no_row_for_the_header_below_an_unnamed_column` is an expected failure.

**Test.** `unnamed_index_column_does_not_make_a_row_the_header`.

**Cost.** A title of that shape directly above a header of its width is refused.

**Independent test.** A model that did not write the fix repeated the case, which is refused. Another compared the second fix with b27c869 on about 1,200 random files. It counted
the blank cells of titles and rows in every comparison, so it refused 42 titled files that both earlier builds read, and took a title or a row for the header of 3 more. They now count only above a
record with one mapped cell: `blank_cells_do_not_make_a_title_or_a_row_the_header`, whose files failed before. Of 2,331 files, that refuses 29 which were read before the second fix, and misreads no further one.

A model that wrote none of this correction compared it with b27c869 on 1,500 random files with misleading titles and cells. It misread 14, and b27c869 misread 77;
two of the 14 were new. One gap is open in both: an early row with the cells `id` and `text`, such as `id,text,x,halo`, replaces a header with an unnamed column,
such as `lang,type,,text`.
