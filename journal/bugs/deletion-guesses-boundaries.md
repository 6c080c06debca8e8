# A deletion misjudges some boundaries of identifiers

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** A 200 leaves `sent.202-555-0143`, `(1) 202-555-0143` and `4111 1111 1111 1111 12 times`, which the previous
release deleted. `1234567` deletes `0,1234567`.

**Cause.** Rules of shape decide whether a neighbor belongs to an identifier, and these shapes have both meanings.

**Fix.** A word and a dot do not continue a phone number that is written in groups. One digit and a comma before a run of digits
make it a fraction, unless more cells follow. Four groups of four digits end before a number of one or two digits.

No rule can be right for every text: `0,1234567` is a fraction to one reader and two cells to another, and `(1) 202-555-0143` an
item of a list or an international number. Such a document is spared, since a deletion cannot be undone, and the manual says so.

**Test.** `a_number_is_whole_beside_a_sentence_but_not_in_a_fraction` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** `1234567` spares the two cells `3,1234567`, and the first 16 digits of an 18-digit card number delete it.

**Independent test.** A model that wrote none of the fix tried 14 further phone numbers, card numbers, fractions and cells under analyzer versions 2
and 3, and found no error.
