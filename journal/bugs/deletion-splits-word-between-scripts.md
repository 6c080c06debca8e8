# A deletion of `3月5日` deleted `5月3日`

**Found by** a model that tested the fixes of deletions, clients and commands, and wrote none of them.

**Symptom.** `3号楼` also deleted `5号楼3层`. `[SPAM]*` deleted "spammer", and `2024-001-*` deleted `2024-0012-7`.

**Cause.** Terms that adjoin without overlapping were separate clauses. A bracket before a wildcard was dropped, and a prefix of seven
digits was compared as a phone number.

**Fix.** Adjoining terms form a phrase. Both prefixes are matched as written.

**Test.** `a_word_in_several_scripts_matches_only_whole` and `a_prefix_keeps_its_last_punctuation`.

**Cost.** Such deletions select fewer documents than a search.

**Independent test.** A model that did not write the fix tried Chinese, Japanese, Korean and Thai words and 18 prefixes under three analyzers. It found
[two remaining cases](deletion-skips-character-of-pair.md). `2024-001*` has seven digits, so it also selects `202-400-1999`.
