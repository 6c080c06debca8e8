# An `offset` page ignored the replicas of a forwarded page

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** On 13 nodes with active time slots, 1 of 157 pages past hit 100 used the replicas of the first page, against
168 of 168 in the previous release. No hit was repeated in that run.

**Cause.** The record's key had gained the search's options, and forwarding rewrites two of them.

**Fix.** The key has the resolved field weights, and whether synonyms apply.

**Test.** `a_local_page_reuses_the_grouping_of_a_forwarded_one` in the simulator's scenarios.

**Cost.** The key hashes the field weights. That was not measured.

**Independent test.** A model that wrote none of the fix fetched 100 pairs of pages on 13 nodes with active time slots, also with field weights and
without synonyms. Each second page reused the replicas of the first, and no hit was repeated.
