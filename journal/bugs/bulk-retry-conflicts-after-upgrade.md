# The retry of a split bulk request conflicted after an upgrade

**Found by** a model that reviewed the design, and wrote none of the code.

**Symptom.** Lines that were applied at version 1 got `idempotency_conflict` in an identical retry after the rise.

**Cause.** A later part's fingerprint covered its own lines, and where a part ends depends on the cluster version.

**Fix.** The part's key already covers all lines and its offset, so an entry of version 3 does not compare the fingerprint.

**Test.** `a_later_part_is_deduplicated_wherever_it_ends`. **Cost.** None.

**Independent test.** A model that wrote none of the fix sent 24 keyed bulk requests to each earlier release, of which 11 took several entries, and retried them at
version 3. None of 363,700 lines got a conflict or applied twice.
