# A purge succeeded while a dropped collection's combined index remained

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** If `unlink` failed in its directory, the ids and metadata stayed after the 200.

**Cause.** The index belongs to no group, and left the catalog with its collection.

**Fix.** The catalog keeps each removed generation's index while it has files, and a purge of that name waits for them. A purge also removes the index directories of earlier processes.

**Tests.** `test_purge_fails_while_the_combined_index_of_a_dropped_collection_remains` in `tests/test_erasure.py`.

**Cost.** None measured.
