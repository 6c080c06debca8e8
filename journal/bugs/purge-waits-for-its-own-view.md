# A purge hung if the collection's entry changed

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** After a split or a change of `field_weights`, the purge got a 504 at its deadline.

**Cause.** It held the replaced entry, whose cached views kept the segment that it waited for. Only the current entry's cache was cleared.

**Fix.** All entries of a generation share one list of replicas, and so one cache.

**Tests.** `test_purge_ends_although_the_settings_change_meanwhile` in `tests/test_erasure.py`.

**Cost.** None measured.
