# A single Thai character, or a word with a format character, was missed (partly open)

**Found by** models that tested phrases and deletions, and wrote none of the code.

**Symptom.** `"ที่3"` did not find `วันที่3`. A search or deletion of `王小明` missed that name with a word joiner or a soft hyphen inside it.

**Cause.** Only Chinese, Japanese and Korean runs had terms for single characters, and a format character ended a run.

**Fix.** Analyzer version 3 indexes the single characters of every script without spaces. A format character continues a run, except the zero-width
space, which Thai and Khmer put between words. So a deletion's quotation needs no special case for a single character.
Under version 2, a deletion's candidates need either a pair, or a term that starts with its second character.

**Test.** `a_word_without_spaces_is_found_in_a_longer_or_interrupted_run` in `features/text_matching.rs`, `a_word_without_spaces_matches_with_its_format_characters`
in `features/deletion_text.rs`, and the property test `format_characters_hide_no_word_of_a_script_without_spaces`. The hash of version 3 changed, and that of version 2 did not.

**Cost.** Thai, Lao, Khmer and Myanmar text has about twice the term occurrences, as Chinese has. Lengths are the same. Under version 2, a deletion of such a word reads
more candidates: for a word of two characters, each document with a term that starts with the second.

**Open.** A search under version 2 still misses both. Its terms cannot change. The last character of a run is only the end of a term, and a format character also shifts
the positions, so only reading the tenant's texts for each search would find them. A reindex fixes it.
`GET C` recommends the reindex that corrects it, as `test_recommended_reindex_finds_what_an_earlier_analyzer_version_misses` shows.

**Independent test.** A model that wrote none of the fix compared the terms, positions and ranges of versions 1 and 2 with b27c869 for 400,000 random
texts under three analyzers, and none differed. About 1,200 random deletions in scripts without spaces selected the same documents under all three
versions.
