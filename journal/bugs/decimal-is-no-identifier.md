# A hybrid search gave no bonus to `12.7`

**Found by** a model that tested identifiers, and wrote none of the code.

**How it showed.** A search for `where is my order 12.7` did not rank the only ticket with that key first, unlike one for `12-7`.

**Cause.** Only a span of several words could be an identifier, and the analyzer reads a decimal number as one word.

**Fix.** A word with a dot and a digit is an identifier if it is rare. Only the query changes, so no index needs a new analyzer version.

**Later fix.** `주문-7` has no term of its own in the index, and the first guess was that it needs a new analyzer version. A hybrid query now gets a pattern for the phrase of its words instead, as a synonym does,
whose frequency tells whether it is rare. So `주문 7` in a document counts too, and the pattern adds to the keyword score. Such a search reads the positions of those words; its time was not measured.

**Tests.** `test_punctuated_word_with_a_digit_is_an_identifier_only_if_it_is_rare`, whose case `12.{}` failed before. `test_rare_identifier_ranks_its_document_first` and `test_key_with_a_name_in_an_unspaced_script_is_an_identifier_if_it_is_rare` failed before the later fix.

**Cost.** A rare price in a hybrid query now gets the bonus too. nDCG was not measured again.
