# Each `add` or `remove` rebuilt its list

**Found by** a model that reviewed [interleaved appends](interleaved-appends-reindex.md).

**How it showed.** 100 lines for a list of 100,000 numbers took 3.5 CPU seconds.

**Cause.** Each line compared, copied and measured every element. It also counted the whole metadata as work, so an entry ended after 15 such lines, and stored the document again.

**Fix.** An entry indexes a list at its first edit, and keeps its length incrementally. From format version 5, only that edit counts the metadata as work. At version 4, entries end where they did.

**Tests.** `list_edits_count_their_document_once_from_version_5_on`, `list_edits_equal_rebuilding_each_list` and `test_bulk_request_stores_a_document_with_list_edits_once`.

**Cost.** The index of a list stays in memory until its entry ends.

**Independent test.** A model that wrote none of the fix found that it had caused a bug. A refused `add` to a string of almost 1 MiB copied that string and counted as no work, so 1,000 such lines
blocked their shard for 3 to 6 s. An edit of a single value now counts the metadata each time. The test is `each_refused_list_edit_of_a_large_string_counts_as_work`.

**Second independent test.** Another model found that this counted too much: of 5,000 `remove` lines for a key that is `null`, beside 0.9 MB of other metadata, only 630 applied in 5 s. An edit now counts only the values that it copies or indexes.
`list_edits_of_small_values_do_not_count_the_other_metadata_as_work` failed before, with 11 of 1,000 lines in an entry.
