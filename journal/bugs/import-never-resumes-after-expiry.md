# An import with appends that was interrupted twice never resumed

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** After its keys had expired and one more attempt had failed, each repetition ended with "the idempotency key of the interrupted request has expired".

**Cause.** The batch was sent without its appends and under a new key, but its age still limited that key's timeout.

**Fix.** The age counts only while the batch has appends.

**Tests.** `test_import_resumes_after_a_second_interruption_although_its_appends_have_expired` in `tests/test_import_completeness.py`.

**Cost.** None measured.
