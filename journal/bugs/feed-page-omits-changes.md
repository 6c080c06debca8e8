# A last page of the feed omitted changes

**Found by** a model that tested the clients, and wrote none of the code.

**Symptom.** With a lagging follower, pages with `has_more: false` lacked acknowledged documents. After all data directories were restored
from a copy, an old cursor skipped the next changes.

**Cause.** A page may call a shard twice. The first replica skipped a row that a later write had replaced, and the second had not applied
that write. Separately, a position beyond the read index counted as caught up.

**Fix.** Each further call of a shard takes a new read index. A position beyond the read index is `cursor_expired`.

**Tests.** `a_last_page_has_every_document_although_a_lagging_replica_serves_a_part`, `a_cursor_ahead_of_the_log_has_expired`.

**Cost.** One read index for each repeated call.

**Limit.** Once the restored log has grown past the cursor, nothing told the histories apart, because a position had no term or hash. That was [fixed later](feed-cursor-after-rollback.md), for cluster version 3.

**Independent test.** A model that did not write the fix kept a copy from the feed through six runs with kills, pauses, partitions and
reindexes. It equalled the acknowledged writes at the end of each.
