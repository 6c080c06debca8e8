# A retry waited in the Python client's queue until its key had expired

**Found by** a model that tested the clients, and wrote none of the code.

**Symptom.** Behind 64,000 concurrent puts, the retry of an append left after 1,143 s and applied again.

**Cause.** The key's age was checked before the wait for a connection.

**Fix.** It is checked again when the request is built, and the call then ends with `outcome_unknown`.

**Test.** `test_retry_is_not_sent_if_its_key_expires_in_the_queue` in `python/tests/test_retries.py`.

**Cost.** One reading of the clock for each attempt.

**Independent test.** A model that did not write the fix reran the finder's script: the append applied once.
