# A deletion left an identifier beside its label

**Found by** a model that tested the fixes of deletions and searches, and wrote none of them.

**How it showed.** A 200 left `电话+8613800138000`, `Tel+8613800138000` and `订单-ORD48213`, which the previous release had deleted.

**Cause.** Any word beyond `-`, `.` or `+` counted as a part of the identifier, even in a script that has no spaces.

**Fix.** Such text does not continue a code or a number, and letters before `+` do not continue a phone number.

**Test.** `an_adjacent_label_is_no_part_of_an_identifier` in `features/deletion_text.rs` of the end-to-end tests.

**Cost.** `48213` also deletes an id such as `東-48213`, as in the previous release.

**Independent test.** A model that did not write the fix deleted 700 generated texts of mixed scripts, and found [a fault after tone
marks](deletion-leaves-identifier-after-tone-mark.md).
