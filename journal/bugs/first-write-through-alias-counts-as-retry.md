# The first write through a moved alias counted as a retry

**Found by** a model that tested the fixes of retries, and wrote none of them.

**How it shows.** After a move, a writer sends each event to the old collection by name and then to the alias, with the event's id as `Idempotency-Key`. The second
write is a 200 with the old collection's token, and the new collection lacks the document. The second release applied both.

**Cause.** [The lookup in the old collection](retry-after-alias-move-denies-write.md) finds any record of the key, because a record lacks the name through which its write came.

**Failed attempt.** A write through any alias was also recorded under a second key, and the lookup asked only for that. It doubled those records. A model that did not
write it found that a second alias, or a reindex of the old collection, still made a first write count as a retry. A write at cluster version 2 had no second key, so
its retry after the upgrade and a move applied again.

**Fix.** From version 3 on, a record has a hash of each name that its write or a retry came through. A lookup ignores the records of other names, also in the old
collection's retired shards. A record of an earlier version has no names and matches every lookup.

**Tests.** Those in `tests/test_retries.py` whose names begin with `test_first_write`, and `test_keyed_retry_returns_the_first_result_after_an_upgrade_and_a_move`.

**Cost.** About 12 bytes in each keyed entry and in its record. If an alias leaves a collection within 15 minutes of the rise to version 3, a write through it counts
as the retry of one from before the rise with the same key and document, whatever name that used.

**Independent test.** A model that wrote none of the fix reused 1,320 keys through a collection's name and two aliases, with restarts, reindexes and a removed alias.
Exactly the requests that had come through the moved alias counted as retries.
