# One metadata request applied twice

**Found by** models that tested client histories and reindexing, and wrote none of the code.

**How it showed.** A request committed, and its node was cut off before the reply. Another client saw the change and undid it.
When the partition healed, the first request applied again: a revoked API key worked, a dropped collection existed, an alias or
synonyms reverted, or a cancelled reindex began. Without any fault, a reindex that had to restart came back after its cancellation.

**Cause.** `base_index` made the duplicate entry `Outdated`, as intended. But each of five retry loops took that for "not applied"
and planned again on the new state. The loop of reindexes planned again even after `Done`. A cancellation did not outdate the
controller's restart.

**Fix.** All requests go through `Context::commit_request`. At cluster version 3 its entry carries a request id, the state keeps the
results of the last 65,536 requests, and a duplicate returns the first result. An entry that was planned before the oldest result
is refused. Below version 3, a proposal without a reply is never planned again: the request succeeds if the state shows its effect,
and otherwise ends as `outcome_unknown`.

The nodes' own commands get no id, because their progress reports would evict the clients' results within minutes. They are conditional
on the state that they were planned on, and the restart was the one that missed a condition. At version 3, a cancellation or a new rate
outdates it, and is itself outdated by it. At version 2, an empty change of the settings after the cancellation does the same.

**Tests.** `proposal_without_a_reply_does_not_revert_a_later_change` (six kinds of request, at versions 2 and 3),
`a_restart_that_was_planned_before_a_cancellation_or_a_new_rate_is_outdated`,
`duplicate_has_no_effect_after_a_checkpoint_or_the_eviction_of_its_result`.

**Cost.** Up to 2 MiB of metadata state, which each request copies. Below version 3, a failover during concurrent changes can give
`outcome_unknown` where it gave 200.

**Independent test.** A model that did not write the fix changed aliases, synonyms, keys and collections and began reindexes for 170 s each on 3 and 5
nodes that were killed, paused and cut off, and checked each change with a read. None applied twice. It found that [a retried creation describes a
later state](retried-creation-describes-later-state.md). It did not try cluster version 2.
