# A search returned or matched the chunks of excluded fields

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** `include_fields` without `text.note` returned an internal note as the best chunk. With weight 0, the note's vector still matched.

**Cause.** Only hidden fields were removed before the chunks were ranked.

**Fix.** `list_unsearched_fields` adds the fields of weight 0, for the vector ranking, the best chunks and `similar_to`. `include_fields` applies before the best chunks are cut.

**Tests.** `test_search_uses_only_the_chunks_of_included_and_weighted_fields` in `tests/test_erasure.py`.

**Cost.** If `include_fields` restricts the texts, the replica sends all of a hit's chunks in their order, because its message has only a list of excluded fields.
