# A repeated deletion by text makes no progress

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** On 200,000 Korean tickets of 4 KB in one shard, three attempts of 60 s deleted nothing. Each got a 503 that wrongly said `shards_unreachable`.

**Cause.** Each attempt scans from the shard's first id, at about 10 MB/s for Korean text. Nothing records where it ended.

**Fix.** Each replica caches the verdicts of a scan: for each range of ids, the log index of the view and the documents that were not spared. A repeated scan visits all ids again,
and classifies only documents with a later version. So it finds a document that has changed behind the last attempt's position. An interrupted page is recorded through its last whole verdict.
A bound such as `now-30d` differs in each attempt, so the cache key omits the time of day, and a verdict is reused only if the old and the new filter agree on the document's metadata.
The 503 now names the scan and `timeout_ms`. No message or file changes, so it works at cluster version 4.

Returning or recording the last id was rejected: the next attempt would miss a write behind it.

**Tests.** `test_repeated_deletion_by_text_continues_its_scan`, and `a_cached_scan_equals_a_new_one_after_writes_merges_and_interruptions`.
The former and the finder's script timed repeated dry runs of the deletion's own text, which now fill the cache. So the script passes without resuming anything, and the test times other addresses instead.

**Cost.** Up to 1/64 of the memory limit, and a sixteenth of that for one shard's scan. Each replica has its own cache, so attempts through different nodes may repeat work once for each replica.
A restart, a split or a new date in a relative bound begins the scan again. A dry run with more matches than fit the cache resumes only the pages that did fit.
