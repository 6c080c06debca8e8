# A range deleted a document whose integer 0.1.0 had rounded across the bound

**Found by** a model that tested the fixes of retries, and wrote none of them.

**How it showed.** A deletion with `{"$gte": N + 1}` matched the document with N, for about half of 156 integers beyond 64 bits.

**Cause.** [The guard](values-change-meaning-in-upgrade.md) compared the exact filter with the rounded one. Both can match the bound's nearest float, which stands for integers on both sides.

**Fix.** It also compares the filters in which all such bounds include that float, and in which none does. A bound within 64 bits is not checked, although
the 1,024 integers below −2⁶³ were rounded to that value.

**Test.** `test_deletion_is_refused_if_it_depends_on_an_integer_that_the_first_release_rounded`.

**Cost.** Two more evaluations for each document with that float.

**Independent test.** A model that wrote none of the fix stored 60 wide integers with 0.1.0, also in lists, and sent 7,200 deletions with nearby and
distant bounds after the upgrade. Each was right or refused.
