# `min_vector_score` gave a far document the similarity of a near one

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** A document of similarity 0 had `vector_score` 1.0, and ranked first. Release 0.3.0 was right.

**Cause.** The minimum removed hits from the window, but not the hits that tied with its end. Those got the score of the last hit that was left.

**Fix.** The minimum applies to both lists.

**Tests.** `test_hit_below_the_minimum_gets_no_vector_score_from_a_tie` in `tests/test_hit_rules.py`.

**Cost.** None measured.
