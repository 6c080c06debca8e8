# The first write through a moved alias counted as a retry

**Found by** a model that tested the fixes of retries, and wrote none of them.

**How it shows.** After a move, a writer sends each event to the old collection by name and then to the alias, with the event's id as `Idempotency-Key`. The second
write is a 200 with the old collection's token, and the new collection lacks the document. The second release applied both.

**Cause.** [The lookup in the old collection](bug-retry-after-alias-move-denies-write.md) finds any record of the key, because a record lacks the name through which its write came.

**Fix.** A write through an alias is also recorded under a second key, and the lookup asks only for that.

**Test.** `test_first_write_through_a_moved_alias_applies_although_the_old_collection_knows_its_key` in `tests/test_retries.py`.

**Cost.** Twice the records for keyed writes through an alias. Two aliases of one collection still share their keys, and so does the collection's
own name for the writes before a reindex of the last 15 minutes.

**Independent test.** A model that did not write the fix repeated the case, and the write applied. With a second alias, or a reindex of the old collection, it was still
acknowledged without effect, unlike in the second release. That is open; see `test_first_write_through_a_moved_alias_applies_although_another_alias_used_its_key`.
A write at cluster version 2 has no second key, so its retry after the upgrade and a move applied again.
