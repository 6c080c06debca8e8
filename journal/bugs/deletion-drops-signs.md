# A deletion dropped most symbols of its text

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** `{{name}}` deleted `my name is misspelled`, `>90 days` deleted `<90 days`, and `✓ exported` deleted `✗ exported`.

**Cause.** Braces, and all symbols but currency signs and a few others, counted as the punctuation of a sentence.

**Fix.** A document must also have each run of such signs, with the letters and digits beside it. The angle brackets around an identifier and `|` are
exempt. Giving them the class of `#` and `$` was rejected, because that also moves the boundaries of identifiers in documents.

**Test.** `a_document_must_have_the_signs_of_the_text`.

**Cost.** With `"operator": "or"`, such a text is refused, like one with any other symbol.

**Independent test.** A model that wrote none of the fix compared 12,900 random deletions, each on ten documents, with an earlier build, and found a regression.
`<id>48213</id>` spared `<order><id>48213</id></order>`, and a JSON object its nested copy, because any adjacent sign continued a sign.
Also, the bracket of an HTML tag counted as a sign, so `>90 days` still deleted `<td class='x'>90 days</td>`. That model fixed both:
only the visible text counts, a bracket continues only the same bracket, and nothing continues a word that has closed its brackets.
So `{{ name }` selects `{{ name }}`. The test is `adjacent_markup_neither_continues_nor_supplies_a_sign`. Of 26,100 further deletions, none was newly refused.

**What remained.** A comma or point ends such a word, also inside a number. No fix was tried, and `known_issue_a_separator_continues_a_number_with_a_sign` was an expected failure.

[One rule for the text of a deletion](rule-text.md) later ended the remaining cases.
