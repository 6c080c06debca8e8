# A deletion matched the scattered terms of one word

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** `王小明` deleted a ticket about 王小红 and 李小明, and a Thai name selected 62 of 240 paragraphs that did not have it. Under
`or`, `out-of-office` deleted every ticket with `of`.

**Cause.** Each pair of characters, and under `or` each part of a hyphenated word, was a clause of its own.

**Fix.** In a deletion, terms that overlap or are joined by a hyphen form one phrase, under both operators.

**Test.** `the_terms_of_one_written_word_match_only_together` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** Several words of a script without spaces must be separated by spaces to match apart from each other.

**Independent test.** A model that did not write the fix reran the finder's script, and tried other hyphens and scripts under all three
analyzer versions. It found [words of several scripts](deletion-splits-word-between-scripts.md). Under `or`, `O'Brien` also selected
`Brien`. Each alternative now matches as it does without `or` (`an_alternative_matches_whole_and_a_slash_separates_only_long_numbers`).
Another model tried `or` with names, accents, dates, prefixes and typing errors, and found nothing.
