# A search in one field passes its default timeout (open)

**Found by** a model that tested daily use. It wrote none of the code.

**How it shows.** `subject:card` timed out in 3 of 4 tries on 1.1 million tickets.

**Cause.** Postings do not name their field. So the search reads the record of every document that has the word in any field. It also kept a copy of each one's field names, and for each occurrence did a binary search in those copies and compared names.

**Partial fix.** It keeps 16 bytes for each run of fields, walks them in order, and computes a weight once for each name. On a million tickets with three chunks, most of which have the word,
five searches took 1.4 to 3.2 CPU seconds before and 1.1 to 1.4 after, in a development build on a shared machine. Their two best hits and scores were equal.

**Still open.** Reading the records is linear in the word's documents. Ending that takes field numbers in the postings, which is a new segment format.
