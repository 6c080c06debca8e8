# The retry of a creation describes the collection's later state

**Found by** a model that tested the fixes of API keys and metadata requests, and wrote none of them.

**How it showed.** After a drop, the keyed retry of a finished `PUT C` or reindex answered 504 instead of 200. After another creation under that
name, the `PUT` answered 200 with the new settings. No retry had an effect.

**Cause.** A request's record has its status but not the settings, so the response reads the current ones.

**Fix.** None yet. The records would have to store the settings.

**Test.** `test_retry_of_a_creation_returns_its_result_after_a_drop` is expected to fail.
