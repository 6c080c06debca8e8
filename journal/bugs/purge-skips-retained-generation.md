# A purge succeeded while a dropped collection's text remained

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** After a drop, a creation and a purge, one node had all 20,000 texts in a temporary segment that an abandoned export held.

**Cause.** The empty shards that an alias retains of a dropped collection are neither live nor dropped, so no step of the purge covered them.

**Fix.** The final round waits until each retained replica of the name has applied its drop, ends its exports, and checkpoints it.

**Tests.** `test_purge_covers_the_shards_that_an_alias_retains_of_a_dropped_collection` in `tests/test_erasure.py`.

**Cost.** For 15 minutes after such a drop, a purge of that name truncates the log once more.

**What its tester found.** A model that wrote none of the fix showed that no purge reached those files if the successor had another name, as after the move of an alias. A purge now covers every dropped collection whose drop has finished. Purging the log once for each of those failed four simulator seeds by the deadline, so they share one.
