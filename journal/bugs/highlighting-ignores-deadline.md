# Highlighting continued after the deadline

**Found by** models that stressed the limits and tested searches, and wrote none of the code.

**How it showed.** 27 searches of a document that is one grapheme of 900 KB took every thread for costly searches, long after their deadlines.

**Cause.** Each match scanned the rest of the grapheme, in a loop without `should_stop`. The tenant's slot was released at the deadline, while its job kept the thread.

**Fix.** The loop can be interrupted, a fragment scans at most 64 bytes for each of its graphemes, and a job holds its slot until it ends.

**Test.** `test_highlighting_stops_at_the_deadline` in `tests/test_resource_bounds.py`.

**Cost.** A fragment may end within a grapheme of more than 64 bytes.

**Independent test.** A model that did not write the fix highlighted six texts of marks, flags and jamo with a timeout of 300 ms. The node
was idle after each.
