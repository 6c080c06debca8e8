# A direction mark hid a phone number from searches for its other spellings

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Cause.** The invisible character stayed in the last group, which then was no number.

**Fix.** In analyzer version 3 a number ends before it.

**Test.** `a_direction_mark_does_not_hide_a_phone_number` in the analyzer's `version2.rs`.

**Cost.** Collections of version 2 need a reindex.

**Independent test.** A model that did not write the fix reran the finder's script, deleted such a number under all three analyzer versions,
and found nothing.
