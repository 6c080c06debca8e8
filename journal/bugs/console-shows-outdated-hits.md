# The console showed outdated hits, and ended fused pages early

**Found by** a model that used the console in Chromium, and wrote none of it.

**Symptom.** Hits stayed after a change of the API key or a drop of the collection. Under Fused, Next was disabled at hit 50.

**Cause.** Only an edit of the collection or the tenant cleared the hits. Next trusted the total of a hybrid search, which counts only
the windows that the page needed.

**Fix.** An edit of the key clears the hits too. While hits are shown, an empty `mget` with their collection and tenant is sent every
2 s, and a 401, 403 or 404 replaces them with its message; this also covers a revoked key. Fused pages show no total.

**Test.** `test_outdated_hits_are_cleared` and `test_fused_pages_continue_past_the_rank_window` in `python/tests/test_console.py`.

**Cost.** One request every 2 s. The last fused page can be empty.

**Independent test.** A model that did not write the fix paged through 120 fused hits in Chromium with restricted keys, revoked those, and
found nothing.
