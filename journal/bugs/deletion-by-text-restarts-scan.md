# A repeated deletion by text makes no progress

**Found by** a model that ran earlier leads on real nodes. It wrote none of the code.

**How it showed.** On 200,000 Korean tickets of 4 KB in one shard, three attempts of 60 s deleted nothing. Each got a 503 that wrongly said `shards_unreachable`.

**Cause,** from reading. Each attempt scans from the shard's first id, at about 10 MB/s for Korean text. Nothing records where it ended.

**Open:** no fix has been tried yet.

**Test.** `test_repeated_deletion_by_text_continues_its_scan`, an expected failure.
