# Writes and document reads failed 0.4 s into a node's pause

**Found by** a model that tested [the same fix for searches](search-fails-in-short-pause.md), and did not write it.

**Symptom.** While the node of an only replica paused, writes, `GET`, `mget` and the feed got 503 after 0.4 s, whatever their `timeout_ms`.

**Cause.** A call to a leader failed at once if no replica was live, and 350 ms of silence suffice for that.

**Fix.** These requests, an export's first page and `GET C` repeat the call while one of the shard's nodes is silent but still connected. A write does so only
until that silence has lasted 1.75 s, because a lost majority must refuse writes within 2 s. The time counts from the silence, not from the request, so a
later write is refused at once. Nothing is sent to the silent node, so the refusal stays definite.

**Tests.** `requests_outlast_a_short_pause_of_a_needed_replica`, and for the bound `write_waits_less_than_two_seconds_for_a_paused_only_replica`.

**Cost.** If a pause or partition takes a majority away, writes fail later in its first 1.75 s, and reads in its first 3 s or so.

**Independent test.** A model that wrote none of the fix sent about 3,200 requests of nine kinds across pauses and partitions, with one and three replicas.
With default timeouts, pauses of 1.2 s failed nothing. Longer ones refused writes after 1.8 s at most, and no refused write applied.
