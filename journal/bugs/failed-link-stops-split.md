# A split whose links fail takes its shard offline

**Found by** a model that reviewed the code. It wrote none of the code.

**How it showed.** With ENOSYS or EACCES injected into `link`, the split returned 200, and every later read got 503.

**Cause,** from reading. `link_file` falls back to a copy only for EPERM and EOPNOTSUPP. The derivation only logs other errors, and the controller routes to the children after a timeout regardless. A split cannot be aborted.

**Fix.** Any failed link becomes a copy. From 4 MiB on, the copies are made [before the fence](../design/split-admission.md), and the split is aborted if they do not fit.

**Tests.** `test_shard_serves_after_a_split_whose_links_fail` and `test_split_whose_copies_do_not_fit_is_aborted`.

**Cost.** Without hard links, a split needs three times the shard's size.
