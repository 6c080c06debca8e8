# A retry applied again after a forced recovery of a replaced shard

**Found by** a model that [worked on the recovery of splits](rule-recovery-of-splits.md).

**How it showed.** In the simulator, a keyed bulk request was followed by a reindex, the loss of the old shard's only replica, a forced recovery and an edit. The request's retry then overwrote the edit.

**Cause.** The new shards have the documents, but only the old shard has the idempotency keys. The recovery recreated it empty, and it answered that it had never seen the key.
A surviving replica that had missed the last writes gave the same answer.

**First fix, in 0.5.0.** The recovered shard recorded that keys may be missing, and refused unknown keys until it was deleted. The clients always send keys, so writes failed for up to 15 minutes.
It also missed a recovery whose metadata had missed the switch, and the same bug behind [an alias's move](retry-after-recovery-behind-alias.md).

**Second fix.** A recovery that loses the keys of writes which survive elsewhere waits until those keys have expired. `forced-recovery/src/lost_keys.rs` has the rule for all three cases. The operator can skip the wait, and so waive the promise.

| Option | Verdict, by reasoning |
|---|---|
| Let the reindex copy the keys | A bulk request's key belongs to one shard and the lines that it got, which differ in the new shards. It does not help an alias |
| Recover at once, and refuse unknown keys for the rest of the 10 minutes | Reads would return sooner. But live shards would need a time limit in their state, and ordinary writes would be refused after a recovery that has reported success |
| Let every recovery wait until its groups have been down for 10 minutes | Most recoveries lose keys only together with their writes, so a retry rightly applies |
| **Wait only after a reindex or a move, counted from that** | Chosen. A node counts from when it first knew of the event, on its own monotonic clock |

No wait is needed if the kept replica is retired, and so has all keys. From cluster version 6, the switch also records which old shards had no key at all.

A shard still honors the record of the first fix, because a node of 0.5.0 can plan a recovery during an upgrade.

**Tests.** `recovery_waits_only_if_it_loses_keys_from_before_a_switch_and_then_refuses_no_keyed_write` replaces the two scenarios of the first fix. The expected failures are now in `tests/test_lost_idempotency_keys.py`.

The earlier reproduction `recovered_metadata_names_retired_shards` recovers right after a switch that its survivor has missed, and so now needs `accept_repeated_writes`.
`a_switch_that_a_forced_recovery_of_the_metadata_has_lost_is_repeated` checks the same after the wait.
