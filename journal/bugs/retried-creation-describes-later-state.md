# The retry of a creation describes the collection's later state

**Found by** a model that tested the fixes of API keys and metadata requests, and wrote none of them.

**How it showed.** After a drop, the keyed retry of a finished `PUT C` or reindex answered 504 instead of 200. After another creation under that
name, the `PUT` answered 200 with the new settings. No retry had an effect.

**Cause.** A request's record has its status but not the settings, so the response reads the current ones.

**Fix.** The entry of a keyed creation, reindex or change of the settings records the collection's settings and reindex as it left them, and every
attempt returns those. The metadata keeps the last 1,024.

**Test.** `test_retry_returns_the_first_settings_after_a_drop_and_another_creation`.

**Cost.** Up to 1,024 copies of settings in the metadata.

**Independent test.** A model that did not write the fix repeated a creation, a reindex and two changes of the settings after an alias's move, a drop and a kill of all nodes. Each returned its first response.
