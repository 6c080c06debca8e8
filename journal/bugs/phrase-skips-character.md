# The phrase `"3月"` found `3个月`

**Found by** a model that tested the fixes of deletions, and wrote none of them.

**Cause.** The last character of a run without spaces had the position of its pair, so it seemed to follow whatever precedes that pair.

**Fix.** In analyzer version 3, each character has a position of its own. That replaces the special case for `東京、京都`.

**Test.** `a_phrase_skips_no_character_at_the_end_of_a_run` in `features/text_matching.rs` of the end-to-end tests.

**Cost.** None in terms or lengths. A space inside such a phrase is optional in the document: `"山田 太郎"` also finds `山田太郎`.

**Independent test.** A model that wrote none of the fix compared 2,800 random phrases of mixed scripts with an oracle. None found an extra document,
against 534 before. It found [a missed Thai character](run-without-spaces-lacks-terms.md).

## Under analyzer version 2

Its output cannot change, only a pair that ends in `月` tells the two texts apart, and the peer messages have no pattern for the end of a term.

**Fix.** The shard checks each match of such a phrase against the stored text, so no message changes. The combined index has no texts, and these searches bypass it.

| Count of 10,378 matches among 40,000 paragraphs, in a dev build on a busy machine | Time |
|---|---|
| Without a check | 0.05 to 0.08 s |
| Analyze each match again. Rejected, since 40,000 matches would reach the default timeout | 1.3 to 1.4 s |
| Analyze only a text that has the character at the end of a longer run | 0.12 to 0.13 s |

**Test.** The first test now runs at both versions. `a_phrase_skips_no_character_in_segments_of_analyzer_version_2` is beside it, and
`a_phrase_that_needs_the_stored_text_searches_the_shards` is in the index's tests. Of 800 random phrases, 235 found more documents than under version 3 before, and 3 after,
all like the manual's `東京、京都`. None lost a match.

**Cost.** The table's. A text with a numeric character reference, or a compatibility form such as halfwidth kana, is always analyzed again.

**Independent test.** A model that wrote none of the fix compared about 1,200 random phrases with b27c869 and with version 3. The shortcut kept `3个月` before Thai, and in a text
that had `月` in two forms. It now leaves those to the analysis: `a_phrase_skips_no_character_in_another_form_under_analyzer_version_2`, whose cases failed before.

That model measured two more costs. Among 60,000 Chinese paragraphs, a fifth of them with `3个月`, the search `"3月"` took 1.2 to 1.3 s in a release
build on a busy machine, against 5 to 11 ms in b27c869. That exceeds the default timeout, and a reindex removes it. Also, `"山田 花"` no longer found `山田花` under version 2.
The check now accepts the last character of a run if the phrase's pair before it has the second last:
`a_space_before_the_last_character_of_a_run_is_optional_under_analyzer_version_2`, which failed before.

A model that wrote neither correction compared 1,596 random phrases on 5,000 texts with b27c869 and with version 3. None matched a text that b27c869 did not. 39 lost
a match that both others have. In the 11 that it read, the phrase had a lone character before or after a space, as `"山 月"` for `山山月`.
