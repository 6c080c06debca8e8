# The scores of a key with `hidden_fields` differ in their last bit (fixed by rule-ranking.md)

**Found by** a model that repeated the history check, and wrote none of the code.

**Symptom.** In 1 of 1,784 comparisons with a collection that lacked the hidden fields, two hybrid hits had changed places.

**Cause.** The two BM25 scores are rounded differently. The operation was not identified, and no fix was tried.

**Test.** `test_scores_of_a_key_with_hidden_fields_equal_those_without_the_fields_in_every_bit` is an expected failure.
