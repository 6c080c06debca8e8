# A deletion of the prefix `count(*)` aborted the node

**Found by** a model that tested [the literals of deletions](deletion-takes-text-for-terms.md) with random texts, and wrote none of them. No release has the bug.

**Cause.** A prefix's literal extends over its last punctuation. An asterisk in there then counted as a further word, so two ranges overlapped.

**Fix.** That literal is the text's last.

**Test.** `the_last_punctuation_of_a_prefix_may_have_an_asterisk` in `features/deletion_text.rs`. Its request aborted the earlier build.

**Cost.** None.

**Independent test.** A model that wrote none of the fix sent about 10,000 deletions, nearly all dry runs, and 5,000 searches with random texts and options under four analyzers. No node aborted.
