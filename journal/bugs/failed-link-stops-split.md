# A split whose links fail takes its shard offline

**Found by** a model that reviewed the code. It wrote none of the code.

**How it showed.** With ENOSYS or EACCES injected into `link`, the split returned 200, and every later read got 503.

**Cause,** from reading. `link_file` falls back to a copy only for EPERM and EOPNOTSUPP. The derivation only logs other errors, and the controller routes to the children after a timeout regardless. A split cannot be aborted.

**Open:** no fix has been tried yet.

**Test.** `test_shard_serves_after_a_split_whose_links_fail`, an expected failure.
