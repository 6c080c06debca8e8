# An upgrade widened a key's month and year bounds

**Found by** a model that tested the fixes of API keys and metadata requests, and wrote none of them.

**How it showed.** After an upgrade from version 2, a key with `{"$gte": "2024-03"}` also read the value `9999-12`, one with `{"$lt": "2100"}` read
every earlier timestamp, and one with the bound `2024-25` got a 400 for every read.

**Cause.** The key's filter was compiled by the rules of version 2, but its bounds were resolved by the current ones, which know more years.

**Fix.** The bounds of a `Filter::Versioned` are resolved by the rules of its version.

**What remains.** While the cluster version is still 2, an upgraded node resolves a key's bounds by the new rules, because it cannot send
`Filter::Versioned` to its peers yet. And at version 3, a stored RFC 2822 time with an offset from `-0001` to `-0059` has
[its true instant](bug-rfc-2822-offset-sign.md) for every key.

**Tests.** `test_key_keeps_the_month_and_year_bounds_of_version_2`. `test_key_keeps_its_month_bound_while_the_cluster_version_is_2` is expected to fail.

**Cost.** None that was measured.
