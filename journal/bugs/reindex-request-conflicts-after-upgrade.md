# A running reindex refused its own request after the upgrade

**Found by** a model that tested the upgrade to version 3, and wrote none of the code.

**Symptom.** Repeating a request that named an analyzer was a 409, so the rate could not be changed.

**Cause.** The request now meant analyzer version 3, and the copy had version 2.

**Fix.** The comparison uses the running copy's analyzer version.

**Test.** `test_repeated_reindex_request_sets_the_rate_after_the_upgrade`. **Cost.** None.

**Independent test.** A model that did not write the fix raised the rate after a rolling upgrade of three nodes, with a key and through another node, and the reindex finished.
