# A retry applied again after a forced recovery of a replaced shard

**Found by** a model that [worked on the recovery of splits](rule-recovery-of-splits.md).

**How it showed.** In the simulator, a keyed bulk request was followed by a reindex, the loss of the old shard's only replica, a forced recovery and an edit. The request's retry then overwrote the edit.

**Cause.** The new shards have the documents, but only the old shard has the idempotency keys. The recovery recreated it empty, and it answered that it had never seen the key.
A surviving replica that had missed the last writes gave the same answer.

**Fix.** If the state that a recovery keeps of such a shard is not yet retired, its checkpoint records that keys may be missing. The shard still answers the keys that it has.
For any other key it returns a 503 that names the cause, until it is deleted. The call, the field of the checkpoint and the output need cluster version 5.

| Other idea | Why not |
|---|---|
| Refuse whenever the old shard has a new epoch, which needs no stored field | The usual recovery keeps a retired replica with all keys, and would refuse writes too |
| Let the reindex copy the keys | Not tried. A bulk request's key belongs to one shard and the lines that it got, which differ in the new shards |

**Tests.** `retry_from_before_a_switch_does_not_apply_after_its_old_shard_is_lost` was an expected failure. `recovered_old_shard_refuses_keyed_writes_only_if_it_may_lack_keys_and_only_until_it_is_deleted`
adds a restart and the end of the refusal, and `a_state_from_before_the_retirement_refuses_the_keys_that_it_does_not_have` an outdated replica.

**Cost.** After such a recovery, keyed writes to that range fail for up to 15 minutes, counted from the last election of the metadata group. The clients always send keys.
A replica that had applied the final freeze has all keys, but is refused too, because its state does not show that the freeze was final.

**What remains,** by reading. A recovery whose metadata has missed the switch does not know that the shard was replaced, and records nothing. Neither does one below cluster version 5.

**What its tester found (open).** A model that wrote none of the fix saw nothing apply twice, but more refusals than are needed. `restore --merge` waits without a message and fails after 120 s, although its keys are newer than the recovery.
And the retry of a write from after the switch gets the 503, although its new shard has the result. Both need a change of the lookups between the generations, and were found too late to test one. The fix stays, because a refusal is less harmful
than a write that applies twice. The error no longer advises a retry to omit its key. `test_retry_from_after_a_switch_gets_its_result_although_an_old_shard_was_lost` is an expected failure.

It also found the old bug behind [an alias's move](retry-after-recovery-behind-alias.md).
