# Scores revealed the words of documents that a key's filter hides

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**How it showed.** The score of a visible document for `merger` fell when a hidden document gained that word.

**Cause.** The key's filter was an ordinary filter, and BM25 statistics ignore those.

**Fix.** From cluster version 3 on it is a `Filter::Restriction`. The index removes the other rows from the live masks, as it does for
`language`, so the document count, lengths, document frequencies and the rarity of identifiers cover only visible documents. Nodes of earlier releases
cannot decode it, so the bug remains at versions 1 and 2.

**Test.** `test_scores_of_a_key_with_a_filter_equal_those_without_the_hidden_documents`.

**Cost.** A keyword search with such a key evaluates its filter twice, and reads the length of every visible document of the tenant. This was not measured.

**Independent test.** A model that did not write the fix compared 1,800 random searches with a collection of only the visible documents, with hidden fields, shared tenants,
languages, groups and facets. None differed. A search for a rare word among 300,000 documents took about 5 ms of CPU, and 3 ms with the filter in its body, each with a TLS handshake.
