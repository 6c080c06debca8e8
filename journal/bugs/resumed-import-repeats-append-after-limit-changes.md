# A resumed import repeats appends after a proxy's body limit changes

**Found by:** a model that tested the fixes of the clients and commands, and wrote none of them.

**Symptom.** A proxy's 413 halved a batch, and the import stopped after the first half. After the limit was raised, the
resumed import appended that half again, with exit status 0.

**Cause.** The idempotency keys are those of a batch's parts, and the checkpoint does not record the parts.

**Fix.** For a batch with appends, the checkpoint records each part before it is sent or halved, and a resumed import repeats exactly
those parts. The opposite change had the same cause: after a lost response, a lowered limit halved a request that had applied. Its
rows are now rejected as possibly applied.

**Test.** `test_resumed_append_applies_once_after_the_body_limit_changes` and
`test_resumed_import_does_not_halve_a_request_that_may_have_applied` in `tests/test_import_export.py`.

**Cost.** One more write of the checkpoint for each request with appends.

**Independent test.** A model that did not write the fix raised and lowered the limit, and no append applied twice. An import that is killed
before it reads a 413 rejects that request's rows on resuming. It found [two other causes](resumed-import-repeats-appends.md).
