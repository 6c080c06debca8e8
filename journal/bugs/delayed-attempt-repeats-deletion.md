# A client's delayed first attempt repeated a drop or a mass deletion

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** Behind HAProxy, `delete_tenant` reached a paused node. The client retried elsewhere and returned, and the application
loaded 100 documents. When the node resumed, it deleted all of them. Drops, `delete_by_query`, aliases, synonyms and reindexes did the same.

**Cause.** The clients took these requests for idempotent. They are, but only if nothing happens between two attempts.

**Fix.** The clients send an `Idempotency-Key`. Its hash with the request is the id under which the metadata
[records the result](metadata-request-applies-twice.md). An attempt that changes nothing or fails for good is recorded too, or else
the drop of an absent collection could hit the one that is created next.

A mass deletion records its end before it returns. Between the search and the deletes of each page, it reads the metadata linearizably
and stops if the request has finished. So every version that it deletes was written before any attempt returned, wherever its node pauses.

After an attempt without a response, the clients accept only a response that says that it was recorded.

The shards' own idempotency keys were rejected for this: they expire after minutes, and do not survive a drop or a moved alias.

**Tests.** `delayed_attempt_returns_the_first_result_without_effect`, `delayed_deletion_spares_what_was_written_after_another_attempt_returned`,
`mutation_after_a_lost_attempt_is_unknown_unless_its_result_is_recorded`, `python/tests/test_delayed_attempts.py`.

**Cost.** The clients' mass deletions need a metadata majority, one read of it per page and one entry. Below cluster version 3, a lost attempt
ends as `outcome_unknown`. An attempt that is delayed past 65,536 later requests still applies, and so does a raw request without a key.

**Independent test.** A model that did not write the fix retried keyed drops and mass deletions after timeouts from 30 ms, for 170 s each on 3 and 5
nodes that were killed, paused and cut off, and repeated finished ones after a reindex, a drop and a new creation. No later document was deleted. It
used HTTP requests, not the clients.
