# A deletion dropped most symbols of its text

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** `{{name}}` deleted `my name is misspelled`, `>90 days` deleted `<90 days`, and `✓ exported` deleted `✗ exported`.

**Cause.** Braces, and all symbols but currency signs and a few others, counted as the punctuation of a sentence.

**Fix.** A document must also have each run of such signs, with the letters and digits beside it. The angle brackets around an identifier and `|` are
exempt. Giving them the class of `#` and `$` was rejected, because that also moves the boundaries of identifiers in documents.

**Test.** `a_document_must_have_the_signs_of_the_text`.

**Cost.** With `"operator": "or"`, such a text is refused, like one with any other symbol.
