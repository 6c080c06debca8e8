# A drop left documents in `incoming/`

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** A node that was receiving a snapshot, or linking a split's files, kept them after the drop and after a restart.

**Cause.** Only groups with a replica were destroyed.

**Fix.** After each drop, and every 30 s, a node lists its directories and removes those of dropped groups. It also removes those of a redirected move, once two scans and the current metadata agree; that part has no test.

**Tests.** `test_drop_removes_the_files_of_an_interrupted_transfer` in `tests/test_erasure.py`.

**Cost.** Two directory listings every 30 s, twice.
