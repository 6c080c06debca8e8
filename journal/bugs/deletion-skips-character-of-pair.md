# A deletion of `3月` deleted `3个月`

**Found by** a model that tested other testers' fixes, and wrote none of them. It wrote this fix.

**Symptom.** `T恤` deleted `T 体恤`, and `[SPAM]*` deleted `[NOT SPAM]`.

**Cause.** The last character of a run without spaces shares the position of its pair, and a phrase compared only positions. A prefix
kept its closing bracket, but not its opening one.

**Fix.** A deletion's phrase skips no such character, and a prefix keeps both brackets.

**Tests.** `a_word_in_several_scripts_matches_only_whole` and `a_prefix_keeps_its_last_punctuation`.

**Cost.** None.

Searches had [the same fault](phrase-skips-character.md).

**Independent test.** A model that wrote none of the fix ran 800 deletions of random Chinese, Thai and Latin words at cluster versions 2 and 3. None skipped a
character or spared a text with its word. It tried no brackets.
