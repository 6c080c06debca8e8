# A patch of one text field erased the others at version 1

**Found by** a model that tested the operator's tools, and wrote none of the code. A second one found it in a review.

**Symptom.** At cluster version 1, or through a node that had missed the rise, the patch returned 200 and replaced all fields.

**Cause.** That is the rule of an entry of version 1, and the check of the version listed only the new kinds of change.

**Fix.** `Operation::check_meaning` refuses the patch at version 1. Leaving the line out of a bulk request would have changed the
request's fingerprint in the upgrade, so that its retry conflicts. A refused line therefore counts in the fingerprint, and the entry
has a placeholder for it.

The fault test from 0.1.0 then showed two mistakes of that fix. The retry of a single patch that 0.1.0 had applied got the refusal; a
placeholder now asks whether the key is in use. And 0.1.0 reported a bulk line's placeholder as a version conflict; it is now a patch
that every release calls invalid, unless the request is too large for a vector in each line.

**Tests.** `a_patch_of_named_fields_is_refused_at_version_1_and_its_bulk_request_keeps_its_results`, `tests/test_upgrade.py`.

**Cost.** Until the version rises, upgraded nodes refuse such a patch even if it names every field.

**Independent test.** A model that did not write the fix only reran the finders' scripts, which passed.
