# After a restore, the creation request of a split collection is a 409

**Found by** a model that tested daily use. It wrote none of the code.

**How it showed.** An application's unchanged `PUT` of its collection got 200 after a split, but 409 after a backup and a restore.

**Cause,** from reading. A creation is compared with the founding shard count, which is derived from the shard ids. A backup stores only the current count, and a restore founds the collection with it.

**Open:** no fix has been tried yet.

**Test.** `test_creation_request_stays_valid_after_the_restore_of_a_split_collection`, an expected failure.
