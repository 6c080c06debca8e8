# An upgrade widened a key's month and year bounds

**Found by** a model that tested the fixes of API keys and metadata requests, and wrote none of them.

**How it showed.** After an upgrade from version 2, a key with `{"$gte": "2024-03"}` also read the value `9999-12`, one with `{"$lt": "2100"}` read
every earlier timestamp, and one with the bound `2024-25` got a 400 for every read.

**Cause.** The key's filter was compiled by the rules of version 2, but its bounds were resolved by the current ones, which know more years.

**Fix.** The bounds of a `Filter::Versioned` are resolved by the rules of its version.

While the cluster version was still 2, an upgraded node used the new rules, because its peers cannot decode `Filter::Versioned`. It now
resolves the bounds by the old rules and removes that wrapper before it sends the filter.

**Limit.** At version 3, a stored RFC 2822 time with an offset from `-0001` to `-0059` has
[its true instant](rfc-2822-offset-sign.md) for every key.

**Tests.** `test_key_keeps_the_month_and_year_bounds_of_version_2`, `test_key_reads_the_same_documents_through_both_releases_of_a_mixed_cluster`.

**Cost.** At version 2, an upgraded node forwards no search of a key with a filter to a time slot's owner.

**Independent test.** A model that did not write the fix compared up to 16 key filters of each earlier release over six routes, in mixed, held and upgraded clusters. No month or year bound changed its documents.
A key of 0.1.0 with the bound `now` is a 400 on upgraded nodes until the version rises.
