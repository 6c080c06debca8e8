# A split's parent keeps its idempotency keys for good

**Found by** a model that tested resource limits, and one that tested splits. Neither wrote any of the code.

**How it showed.** After 4,500 keyed writes and 200 splits on a node of 2 GiB, 84 MiB of keys outlasted their retention and a restart. Another collection then accepted 37 of 300 keyed writes. The test measures the keys of one parent.

**Cause,** from reading. A retired shard returns from `apply_write` before it advances its time, and its release keeps the table of keys.

**Fix.** From version 5, [a split now leaves no parent](../design/split-parent-removal.md). At version 4 the keys stay, because entries must apply as in release 0.4.0.

**Test.** `test_idempotency_keys_of_a_parent_expire`, and `many_splits_beside_keyed_writes_leave_no_group_file_or_reservation`.
