# The LangChain store replaced the id 0 of an array

**Found by** a model that tested the clients' fixes and wrote none of them.

**Symptom.** `add_texts(texts, ids=numpy.array([0]))` stored the document under a new UUID. A longer array raised `ValueError`.

**Cause.** `add_texts` tested the truth value of `ids`, which for an array is that of its only element.

**Fix.** It converts `ids` to a list first. That has no other cost.

**Test.** `test_ids_may_be_an_array`. No independent test of the fix has been made.
