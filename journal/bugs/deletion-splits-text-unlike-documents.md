# A deletion of `1234567,89` spared the identical text

**Found by** a model whose fuzzer sent each document's text as a deletion: 26 of 3,589 spared it, with status 200. b27c869 deletes `1234567,89`.

**Cause.** One set of rules divides the text into literals and words, and others decide where a document's identifiers and words end. Nothing made them
agree. `1234567,89` demanded a whole `1234567` and the word `89`, and had neither. No literal could start with a combining mark, which NFKC also makes of `´`.
The first guess, missing candidates, was wrong.

**Fix.** The text is tested against itself, by the rules for documents.

| If the text fails | Then |
|---|---|
| A part of a whitespace-delimited word is not whole in it | That word is one literal |
| Its terms do not match the query for candidates | Every document within the filter is read |
| It still does not select itself | The deletion is a 400 |

An accent without a letter is left out of spellings, as it is of terms. Matching any document that has the whole text verbatim was rejected:
`paid 3,14159265` would still spare `3,14159265 paid`, and delete `paid 3 of 14159265`.

**Test.** The property test `a_text_selects_the_documents_that_have_it_or_is_refused` of `textquery`, and in `features/deletion_text.rs`
`a_word_whose_parts_are_not_whole_in_it_matches_as_written` and `an_accent_without_a_letter_is_no_part_of_a_word`.

A fuzzer of the fix's author sent 4,607 accepted texts to each analyzer version and to both earlier builds, each with itself, a sentence around it and eight mutations.
None spared the first two, against 218 before. The other documents that are newly deleted differ only in a format character, a stray accent, punctuation or the order of
words, or have another word under `or`. `1,000` with a format character at its comma was no candidate, so a number now needs only the start of its term.

**Cost.** `48213,100` no longer deletes `48213 100`. Of the 19,207 lines of the four data sets, none is refused in the `plain` syntax, and 2 in `simple`,
which splits a number or a tag at its spaces. A word of a document still matches only where the manual says that it is whole, and not inside markup.

**Independent test.** A model that wrote none of the fix sent about 3,200 fragments of real texts in English, Chinese, Thai and other languages as
deletions. Analyzer versions 2 and 3 and the build before selected the same documents, and none was newly refused. The three tests of
`textquery/tests/deletion.rs` fail without the fix, which also cures another model's `注文´確認`.
