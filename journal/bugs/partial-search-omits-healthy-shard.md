# `allow_partial` omitted a healthy shard

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** Beside large writes, a count with a timeout of 20 s returned 0 and one unreachable shard after 0.2 s. Splits caused it too.

**Cause.** A shard was left out after two retries, even if its replicas were only catching up.

**Fix.** Only a shard without a live majority is left out early. Any other is awaited for two thirds of the timeout.

**Tests.** `test_partial_count_awaits_a_replica_that_is_applying_large_writes` in `tests/test_hit_rules.py`.

**Cost.** A partial search waits that long for a shard whose nodes run, but whose replicas are halted or damaged.
