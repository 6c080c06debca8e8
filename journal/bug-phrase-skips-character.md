# The phrase `"3月"` found `3个月`

**Found by** a model that tested the fixes of deletions, and wrote none of them.

**Cause.** The last character of a run without spaces had the position of its pair, so it seemed to follow whatever precedes that pair.

**Fix.** In analyzer version 3, each character has a position of its own. That replaces the special case for `東京、京都`.

**Test.** `a_phrase_skips_no_character_at_the_end_of_a_run` in `features/text_matching.rs` of the end-to-end tests.

**Cost.** None in terms or lengths. A space inside such a phrase is optional in the document: `"山田 太郎"` also finds `山田太郎`.

**Open.** The output of version 2 cannot change. There, only a pair that ends in `月` tells the two texts apart, and the peer messages have no
pattern for the end of a term. A reindex fixes it. `test_phrase_of_several_scripts_skips_no_character_at_analyzer_version_2` is an expected failure.

**Independent test.** A model that wrote none of the fix compared 2,800 random phrases of mixed scripts with an oracle. None found an extra document,
against 534 before. As before, a single Thai character beside another script is missed in a longer run.
