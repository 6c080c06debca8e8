# The best chunk lacked the required phrase

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** For `"return label"`, a short chunk with both words outranked the only chunk with the phrase.

**Cause.** A phrase counted as one more term of BM25, which the length outweighed.

**Fix.** Chunks with more of the query's phrases come first, after those with identifiers. Among single words, such as those of `(wifi router) OR modem`, BM25 still decides, as documented.

**Tests.** `test_best_chunk_has_the_required_phrase` in `tests/test_hit_rules.py`.

**Cost.** None measured.
