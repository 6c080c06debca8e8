# A deletion spared documents that had its words

**Found by** a model that compared [the literals of deletions](deletion-takes-text-for-terms.md) with b27c869, which deletes these documents.

| Symptom | Cause | Fix |
|---|---|---|
| `麦当劳McDonald's`, `[John's]` and `PROJ-12's` spared the identical text | The literal ended before `'s`, and the rest required the word `s` | The ending belongs to the literal |
| `"订单 48213"` spared `订单：48213` | A quotation with a script without spaces was one literal, with its punctuation | It is a phrase of literals, like any other quotation |
| A Myanmar or Chinese word with a zero-width joiner or another format character spared the identical text | Its candidates needed a pair of characters across it, which no index has | Such a text reads every document within the filter |

**Test.** `a_possessive_ending_belongs_to_its_literal` and `punctuation_separates_the_words_of_a_quotation_in_every_script` in `features/deletion_text.rs`, which failed before,
and `a_word_without_spaces_matches_with_its_format_characters`.

**Cost.** `PROJ-12's` spares `PROJ-12`. As in other scripts, a quotation's phrase and its literals may match at different places of a document.

Later cases led to [a general rule](deletion-splits-text-unlike-documents.md), and to [pairs across format characters](run-without-spaces-lacks-terms.md).
