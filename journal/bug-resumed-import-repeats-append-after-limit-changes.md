# A resumed import repeats appends after a proxy's body limit changes

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** A proxy's 413 halved a batch, and the import stopped after the first half. After the limit was raised, the
resumed import appended that half again, with exit status 0.

**Cause.** The idempotency keys are those of a batch's parts, and the checkpoint does not record the parts.

**Fix.** None; it is a known issue.

**Test.** `test_resumed_append_applies_once_after_the_body_limit_changes` in `tests/known_issues/test_clients.py`, an
expected failure.
