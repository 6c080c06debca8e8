# `sort` dropped the ticket with the searched id

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** A hybrid search with `and` had 51 results, and 50 with a `sort`.

**Cause.** Identifiers were listed only for unsorted searches, although they also waive required words.

**Fix.** A sorted search with required words lists them too, and only omits their bonus.

**Tests.** `test_sort_keeps_the_document_of_a_rare_identifier` in `tests/test_hit_rules.py`.

**Cost.** Such a search now computes keyword statistics, which can take another round trip; not measured.
