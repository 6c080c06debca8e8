# An import that resumed behind a body limit undid its own later rows

**Found by** a model that killed and resumed imports at random, and wrote none of the code.

**How it showed.** A batch had a row without a version and then one with `external_version` for each id, and was applied before the interruption. The resumed import split it after a 413, and all 1,000 documents returned to their earlier row.
That needed no change of the limit: the 413 of another batch sufficed.

**Cause.** The halves have new idempotency keys. That is right only if all of a document's rows apply again, as [after the keys' expiry](late-resume-undoes-versioned-row.md), and only batches with appends were exempt.

**Fix.** A batch in which a row would undo a later one is treated like one with appends: the checkpoint records its requests, and they are repeated unchanged or rejected.

**Test.** `test_applied_batch_with_a_versioned_last_row_is_not_split_under_a_lowered_limit` failed before.

**Cost.** One more write of the checkpoint for each such request. If the import is killed between such a request and its 413, its rows are rejected as possibly applied, although none was.
