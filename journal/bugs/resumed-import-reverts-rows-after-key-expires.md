# A resumed import reverted documents when only an earlier part's key had expired

**Found by** a model that tested the clients and commands, and wrote none of the code.

**Symptom.** A proxy split a batch with repeated ids, and its parts applied 80 s apart. Resumed after 940 s, the import left each document with an earlier row.

**Cause.** Idempotency keys expire one by one. The first part applied again, and the second was still deduplicated.

**Fix.** In a batch without appends, each part's key also covers the versions that the earlier parts got.

**Test.** `test_last_row_wins_if_only_the_key_of_an_earlier_part_has_expired`, which failed before. Its proxy replaces the key; the case of 16 minutes was not rerun.

**Cost.** None. Whether the keys of one request that a shard commits in parts can expire in this way was not tested.
