# A deletion took parts of its text for search terms

**Found by** models that tested the earlier fixes of deletions, and wrote none of them.

**Symptom.** `***SPAM***` deleted `spammer`, `2024-001*` deleted `202-400-1999`, and `1234567` deleted `1234567/2024-001`. `Name:王小明`
deleted a document with those characters scattered in that field. Thai `ที่3` left `วันที่3`.

**Cause.** Only identifiers were compared with the stored text. All else went through the analyzer, which drops asterisks and brackets,
and divides scripts without spaces into pairs. Each earlier fix had added one more condition on those terms. Two rules for numbers were
too wide: a prefix could differ in punctuation, and a slash separated any two long numbers.

**Fix.** One rule: each word must occur whole and as written, unless it is a plain word or a whole phone number. Words with a script
without spaces, an asterisk or a square bracket are literals, also as alternatives of `or`. A slash between digits joins them, unless both
sides have the same format or at least nine digits. The manual already spared a document whose neighbor may belong to the identifier.

Dropping the [rules for doubtful neighbors](deletion-guesses-boundaries.md) was rejected: each of them erases a text that a tester had found left.

**Test.** `tests/test_deletion_text.py` compares 300 generated deletions on 200 generated documents with an oracle of regular expressions,
under each analyzer version. It has no stems, quotations, exclusions, or numbers that only a space separates. While the fix was written, it found
`44477` selecting `44477/7月`, `*a*` selecting `**a**个`, and a missed Thai prefix. The last three tests of `features/deletion_text.rs` have the reported texts.

A comparison of 32 texts before and after the fix found two faults of it, since corrected: `100元` selected `1,100元`, and a quotation missed a line break.

**Cost.** `[SPAM]` no longer deletes `spam`, `3月` spares `3 月`, and `48213` spares `48213/482140`. Such words are never fuzzy. A text whose only
word has no certain term, such as one Thai character, reads the whole tenant.

**Independent test.** A model that wrote none of the fix compared about 110 texts with b27c869, and 8,400 random ones between the three analyzer
versions. It found [an abort](deletion-prefix-aborts-node.md) and [three kinds of spared documents](deletion-spares-its-own-text.md), all
fixed. Unlike in b27c869, the rule for slashes also spared `/1234567/48213` for `48213`, and `13800138000/88886666` for `13800138000`.
So a slash now also separates long numbers in a path, and a searched number of nine digits from one of seven; see
`a_slash_separates_a_local_phone_number_and_the_long_numbers_of_a_path`. The cost is that `123456789` selects `123456789/2024-001`, as in b27c869.
