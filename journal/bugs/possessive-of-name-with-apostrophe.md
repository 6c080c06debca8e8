# `O'Brien` did not match `O'Brien's`

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** Under `standard`, a deletion left such a ticket, and the exclusion `-O'Brien` did not spare it.

**Cause.** A word was split only at its first apostrophe.

**Fix.** Analyzer version 3 also has the term without `'s`. Deletions verify by that version, and find their candidates in version 2
by a prefix. A first attempt looked for the apostrophe in the term, which has none. Searches under version 2 need a reindex.

**Test.** `a_name_with_an_apostrophe_matches_its_possessive` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** One more term for such a word.

**Independent test.** A model that did not write the fix reran the finder's script, tried hyphenated names under all three analyzer
versions, and found nothing.
