# The text of a CDATA section was neither found nor deleted (partly open)

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** A search and a deletion of `jo@example.com` missed `<body><![CDATA[Refund for jo@example.com]]></body>`.

**Cause.** The HTML tokenizer reports a section up to its first `>` as a comment.

**Fix.** Analyzer version 3 omits only `<![CDATA[`, and an element's tag that ends at that `>`.

**Test.** `cdata_is_text`.

**Cost.** None.

**What remains.** The output of analyzer version 2 cannot change, so its collections need a reindex. Its deletions could only find such documents by
reading all, which was not implemented. `GET C` recommends the reindex that corrects it, as `test_recommended_reindex_finds_what_an_earlier_analyzer_version_misses` shows.

**Independent test.** A model that wrote none of the fix wrote 193,000 random, malformed texts and 13 of 900 kB, and sent 23,000 searches with highlights
and dry runs of deletions. No node crashed. The text after `<b` in `<![CDATA[if a<b mail jo@example.com]]>` was still omitted, as a tag. That model
made `]]>` close no tag under version 3, added the case to the test, and repeated the run with 136,000 texts on a debug build.

Deletions [no longer use the index](rule-text.md), so only searches still miss that text.
