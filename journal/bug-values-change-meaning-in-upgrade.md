# Cursors, retries and wide integers changed their meaning in the upgrade from 0.1.0

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** The next page of a search sorted by dates was empty, or began again.

**Cause.** Version 1 sorts a date as a string and has a position for null. A cursor was checked only for its shape.

**Fix.** A cursor with a value that the current order would not produce is a 400. Converting it would be wrong for dates in mixed formats.

**Test.** `sort_key_of_version_1_is_accepted_only_if_it_keeps_its_position`. **Cost.** Such a search starts over.

**Not fixed.** Neither case concerns an upgrade from version 2.

- Release 0.1.0 stored an integer beyond 64 bits as a float, and its digits are lost. Matching the float would make a deletion of
  one number delete its neighbors.
- A keyed retry gets a 400 or 409 if 0.1.0 applied the request and parsed it differently: a wide integer, a dot segment in an id, a
  null text field. Its fingerprint is a hash of what that parser produced, so the fix would be to keep that parser.
