# Cursors, retries and wide integers changed their meaning in the upgrade from 0.1.0

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** The next page of a search sorted by dates was empty, or began again.

**Cause.** Version 1 sorts a date as a string and has a position for null. A cursor was checked only for its shape.

**Fix.** A cursor with a value that the current order would not produce is a 400. Converting it would be wrong for dates in mixed formats.

**Test.** `sort_key_of_version_1_is_accepted_only_if_it_keeps_its_position`. **Cost.** Such a search starts over.

## Integers beyond 64 bits

**Symptom.** A deletion with `$nin` deleted a listed document, and a keyed retry got a 409.

**Cause.** Release 0.1.0 stored and hashed such an integer as a float.

**Fix.** A deletion is a 400 that names the document if the exact and the rounded filter disagree on a stored float. From version 3 on, a
shard also accepts the fingerprint of the rounded operations. Where that does not apply, a write or a shard's bulk lines whose key is in use are sent again rounded.

**Tests.** The two in `tests/test_upgrade.py` whose names have `first_release_rounded`. **Cost.** One more search for a deletion with such an integer.

**Limit.** A search for the integer does not find the float. Its digits are lost, and thousands of integers round to it.

## Retries that still conflict

A line with a dot segment or a null text field is accepted by only one of the releases, so the shard's lines differ. No line applies twice, and the
conflicts end 15 minutes after the last write through 0.1.0. No fix was tried. It would keep the old parser, and commit a lookup of its result.

**Independent test.** A model that did not write the fix stored 156 wide integers with 0.1.0, also in lists and objects. Every keyed retry returned its first result, and
[a range passed the guard](bug-range-deletes-rounded-integer.md), which is fixed. It did not try cursors.

Another such model later retried bulk requests of 1, 40 and 3,000 lines with integers that 0.1.0 had rounded.
All returned their first results at cluster versions 1, 2 and 3.
