# Under analyzer version 1, a deletion leaves words beside punctuation

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** `Müller` returns 200 and leaves `Name:Müller`, `Müller.Please` and `M&uuml;ller`. Later versions delete them.

**Cause.** The index supplies the candidates of words, and version 1 has no term for these.

**Fix.** Under version 1 every document within the filter is a candidate, as it already was for identifiers. No pattern of terms
could find `M&uuml;ller`.

**Test.** `a_word_matches_beside_punctuation_and_with_character_references` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** Such a deletion reads the whole tenant, and a large one needs a higher `timeout_ms`, which may be up to an hour. A scan of
100,000 documents of 60 words took 3.1 s on two cores of a busy machine, against 4 ms with the index.

**Independent test.** A model that did not write the fix ran about 80 deletions on collections of both earlier releases, which selected the
same documents as in a new one.
