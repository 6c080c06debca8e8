# The console's next page came from another collection

**Found by** a model that tested the clients, and wrote none of the code.

**Symptom.** After an alias had moved, Next showed the new collection's hits 11 to 20 as the continuation of the old one's.

**Cause.** Each page was a search by name.

**Fix.** A search first gets a token that only the current collection accepts, and each page sends it. A refused page asks the user to search again.

**Test.** `test_next_page_is_refused_after_the_alias_moves` in Chromium, which failed before.

**Cost.** One more request for each search. If the metadata group does not answer it within 2 s, the search runs without a token, so that the console
still works then. Its pages are then unprotected. No other model has tested the fix.
