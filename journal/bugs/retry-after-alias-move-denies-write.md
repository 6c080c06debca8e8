# A keyed retry applied again, or was denied, after its alias moved

**Found by** a model that reviewed the manual's caveats, and one that tested the clients. Neither wrote the code.

**How it showed.** A write through an alias lost its response, and the alias moved. The retry appended its text a second time to the
document's copy. If the new collection had other dimensions, the client raised `invalid_request`, although the old one had the document.

**Cause.** Only the shards of the old collection knew the idempotency key.

**Fix.** From cluster version 3 on, the metadata keeps the collections that an alias has left, for 15 to 30 minutes. A keyed write asks them first,
as it asks the retired shards of a reindex, and before it is checked against the new settings. Those shards still accept writes, so the lookup is a log
entry, which follows any attempt that is already in the log. It holds only the key's hash and the fingerprint. It leaves no record of the write, so that
the same key can still be used under the old collection's own name.

The lookup also [fences a late first attempt](late-attempt-applies-in-old-collection.md). A drop of the old
collection discards its keys. Versions 1 and 2 have neither the record nor the entry, so the bug remains there.

**Test.** `tests/test_retries.py`, and `idempotency_keys_follow_an_alias_across_a_reindex_until_the_retention_ends`.

**Cost.** During that time a keyed write takes one more commit for each earlier collection, and fails while that shard has no majority.

**Independent test.** A model that did not write the fix repeated the case, and got the first result.

Another such model retried and replayed 34,000 keyed requests through a moving alias, with three API keys in turn, reindexes, kills, pauses and partitions.
Each line applied once. On an idle node the lookups ended after 901 s. Single cases showed [a regression](first-write-through-alias-counts-as-retry.md) and [a gap](bulk-retry-has-other-lines.md), which are fixed.
