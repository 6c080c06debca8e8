# A deletion spared documents that had its words

**Found by** a model that compared [the literals of deletions](bug-deletion-takes-text-for-terms.md) with b27c869, which deletes these documents.

| Symptom | Cause | Fix |
|---|---|---|
| `麦当劳McDonald's`, `[John's]` and `PROJ-12's` spared the identical text | The literal ended before `'s`, and the rest required the word `s` | The ending belongs to the literal |
| `"订单 48213"` spared `订单：48213` | A quotation with a script without spaces was one literal, with its punctuation | It is a phrase of literals, like any other quotation |
| A Myanmar or Chinese word with a zero-width joiner or another format character spared the identical text | Its candidates needed a pair of characters across it, which no index has | Such a text reads every document within the filter |

A quotation with a single Thai, Lao, Khmer or Myanmar character stays one literal, because no phrase of terms finds that character in a longer run.

**Test.** `a_possessive_ending_belongs_to_its_literal` and `punctuation_separates_the_words_of_a_quotation_in_every_script` in `features/deletion_text.rs`, which failed before,
and `a_word_without_spaces_matches_with_its_format_characters`.

**Cost.** `PROJ-12's` spares `PROJ-12`. As in other scripts, a quotation's phrase and its literals may match at different places of a document.
As in b27c869, the index does not supply a document with such a format character for a text without it.

**Open.** Another model found that `1234567,89` spares the identical text, unlike in b27c869. By the code, its candidates need a term for each part, and the index
has one for the whole. No fix was tried. `test_deletion_selects_a_long_number_with_a_comma` is an expected failure.
