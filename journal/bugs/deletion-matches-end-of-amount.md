# A deletion matched the end of a longer amount or number

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** `99€` deleted `19,99€`, and `5%` deleted `2,5%`, which the previous release had spared. `5550143` deleted `1
202 5550143`.

**Cause.** A decimal comma counted only after the match, and an area code only as a number's first group.

**Fix.** A digit and a comma before an amount continue it, and any group of three digits may be an area code.

**Test.** `a_number_does_not_select_the_end_of_a_longer_one` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** `99€` spares the CSV cells `48213,99€`.

**Independent test.** A model that wrote none of the fix tried 21 further amounts and phone numbers. Only a space between thousands is not seen: as in
b27c869, `500€` deletes `1 500€`, because whitespace separates words.
