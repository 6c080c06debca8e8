# Appends to one large document indexed it again every few lines

**Found by** a model that reviewed the argument about [interleaved appends](interleaved-appends-reindex.md), and wrote none of the code.

**How it showed.** Grouping the lines by id, which the README advised, was not enough. A bulk request of 1,000 short appends to a document of 840 KB
took 100 entries and 0.90 CPU seconds.

**Cause.** Each append copied the text, and the copy counted toward the entry's 8 MiB of work.

**Fix.** An append is checked by lengths and then extends the string in place. From version 3 on it counts only its own bytes. The request takes one entry and
0.04 s (one run each). At version 2 the work still decides the entries as before.

**Tests.** `appends_count_their_document_once_from_version_3_on`. `a_refused_append_keeps_the_earlier_appends_of_its_entry` guards the atomicity that the copy gave.
`many_appends_to_a_large_document_are_split_into_bounded_entries` required the old split. It now does so at version 2, and for ten documents at version 3.

**Cost.** A patched text is copied once when it is stored, to drop its spare capacity.

**Independent test.** A model that wrote none of the fix sent 4,600 random bulk lines, most with appends, of up to 2 MiB a field, to the second release and to cluster versions 2 and 3.
All results and documents were equal, and at version 2 so were the entries' boundaries.
