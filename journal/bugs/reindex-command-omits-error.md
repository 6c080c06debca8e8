# `raftsearch reindex` showed a cancelled reindex as a success

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** After the cluster had cancelled a conversion to `int8`, the command printed the line of a success.

**Cause.** It ignored `reindex_error`, and never named the vector type.

**Fix.** Without an option, it fails with `reindex_error`. Its line names a vector type other than `f32`.

**Tests.** `test_command_reports_a_reindex_that_the_cluster_has_cancelled` in `tests/test_hit_rules.py`.

**Cost.** None measured.
