# A cancelled reindex to a new analyzer version was reported as finished

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Cause.** The Python client and the command compared only the shard count and the analyzer's name.

**Fix.** A reindex's status has its `analyzer_version`, which both compare too.

**Test.** `test_cancelled_reindex_to_the_new_analyzer_version_is_reported` in `tests/test_upgrade.py`.

**Cost.** One more field in the response.

**Independent test.** A model that did not write the fix reran the finder's script, which passes.
