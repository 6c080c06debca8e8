# A Rust session could not delete by query after its alias had moved

**Found by** a model that tested the fixes of deletions, clients and commands, and wrote none of them.

**Symptom.** Every later deletion and preview was a 400.

**Cause.** Such a session sets `consistency`, which that route refuses. Only the Python client had the exception.

**Fix.** A deletion omits the field.

**Test.** `a_session_survives_a_reindex_and_the_move_of_an_alias_but_not_a_drop`.

**Cost.** None.

**Independent test.** A model that did not write the fix previewed and deleted after four moves of an alias, also with a reindex and a killed node. It
found nothing.
