# A deletion neither removed nor listed documents with its text

**Found by** a model that ran the known leads, and wrote none of the code.

**How it showed.** `jo%40example.com` in a link, and an address in the metadata, were not undecided. A text with a lone U+0345 missed an identical document.

**Cause.** Only HTML was decoded, and no metadata was read. One of two folding functions dropped that mark, and the other made it a letter.

**Fix.** Metadata values, and the text under percent-encoding, quoted-printable, Base64 and backslash escapes, make a document undecided. The spelling drops a mark only if the
other function finds no letter in it.

**Failed attempt.** At first any part of a value counted for a negation too. The model test then kept every `closed` ticket for `$not` of `los*`. A word that spares must now be whole in the metadata.

**Tests.** `test_match_in_the_metadata_or_in_another_encoding_is_undecided`, `a_match_in_another_encoding_is_undecided` and `no_character_hides_a_document_that_equals_the_text`.

**Cost.** The scan parses the metadata of each document whose texts lack the word; its speed was not measured. A replica on 0.4.0 reports none of these documents.
