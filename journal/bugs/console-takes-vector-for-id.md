# The console takes a vector without brackets for an id

**Found by** a model that used the console in Chromium. It wrote none of the code.

**How it showed.** The vector `0.1, 0.2` got the message that no such document exists.

**Cause.** Any input that does not begin with a bracket counts as an id, and the message names no other reading.

**Fix.** The input can be either, so the message names both readings, and shows a vector with brackets.

**Test.** `test_vector_without_brackets_gets_a_message_on_vectors`, which failed before.

**Cost.** None.
