# A write that raised `invalid_request` applied later

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** A proxy delayed a put through an alias. Its retry was a 400 for the vector's dimensions, which the client raised. The alias then moved to a
collection that the vector fits, and the delayed attempt overwrote an acknowledged write.

**Cause.** The clients took every 400 for the result of all attempts. No shard records a rejection by the collection's settings, and those change with the alias.

**Fix.** Such a rejection through an alias has the reason `alias_target`. The clients count it only for its own attempt, so an earlier unknown
outcome stays unknown. That also covers an applied write that the new collection rejects at cluster version 2.

Recording the rejection was not chosen, because a retry after the move is meant to apply the rejected lines. Doing the same for every 400 would make any invalid row of an
import unknown after a failover.

**Tests.** `test_rejection_through_an_alias_does_not_deny_an_earlier_attempt`, `test_applied_write_is_not_reported_as_invalid_after_its_alias_moves_at_version_2`.

**Cost.** After a lost response, an invalid write through an alias ends as `outcome_unknown`, and a bulk line only after `retry_timeout`.

**Independent test.** A model that wrote none of the fix repeated the case, and got `outcome_unknown`. An import through an alias now stops after `--retry-timeout`
if a batch with an invalid row loses its response; resuming it rejected only that row.
