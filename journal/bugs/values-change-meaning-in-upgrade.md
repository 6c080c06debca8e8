# Cursors, retries and wide integers changed their meaning in the upgrade from 0.1.0 (partly open)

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

**Limit.** A search for the integer does not find the float. No fix is possible. Release 0.1.0 stored 89014103211118510720, that number plus 1, and their float as the same
value, which stands for 16,384 integers, and its filter matched all three. So a rule that matches the first matches the others. Adding the float to the operand was tried through
`$in`. It also matched a float and another exact integer that were written after the upgrade. In a key's filter that would expose documents, and in a deletion destroy them.
A user who accepts that can send this `$in`.

**Independent test.** A model that did not write the fix stored 156 wide integers with 0.1.0, also in lists and objects. Every keyed retry returned its first result, and
[a range passed the guard](range-deletes-rounded-integer.md), which is fixed. It did not try cursors.

Another such model later retried bulk requests of 1, 40 and 3,000 lines with integers that 0.1.0 had rounded.
All returned their first results at cluster versions 1, 2 and 3.

## Lines that only one release accepts

**Symptom.** The keyed retry of a write that 0.1.0 had applied was a 400 or 409 if it had a dot segment, or a bulk line with a null text field, an integer id,
half of a surrogate pair or a field of a later release.

**Cause.** A shard's fingerprint covers the lines that reach it, and those differ between the releases.

**Fix.** In a collection that began at version 1, a keyed request also determines the lines that 0.1.0 accepts. Where they differ and the key is in use in the shard, they
are sent too, and get their first results or a conflict. The lines that 0.1.0 refused then get its errors. If a shard has only lines with dot segments, a placeholder
shows whether the key is in use. A shard that 0.1.0 sent nothing applies the lines that it refused.

**Tests.** The two in `tests/test_upgrade.py` whose names end with `only_one_release_accepts_returns_the_first_result` and `accepted_other_lines`. 250 random bulk
requests with 7,652 lines were retried in a mixed cluster and at version 3. Before the fix 5,480 lines got a conflict or lost their result, and with it none.

**Cost.** In such a collection, a keyed bulk request is scanned once more. A keyed put with a dot segment commits a placeholder before its 400, so its
repetition with `allow_dot_segments` needs a new key.

**Limit.** A reindex between the attempts ends this, since the new shards do not begin at version 1. No line applies twice. The expected failure is
`test_keyed_retry_of_a_line_that_only_one_release_accepts_returns_the_first_result_after_a_reindex`.

**Independent test.** A model that wrote none of the fix retried 371 unusual bulk lines at versions 1, 2 and 3, and each got its first outcome. It also retried 5,524
requests through a rolling upgrade and a rollback under kills, pauses and partitions. No upgraded node changed a result from before the upgrade or refused an
ordinary line, and no line was lost or applied twice.
