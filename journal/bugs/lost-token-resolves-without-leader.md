# The token of a lost write resolved while its shard had no known leader

**Found by** a model that repeated the test of [the earlier fix](clients-miss-forced-recovery.md) under load, and wrote none of it.

**How it showed.** Right after `recover` had returned, `resolve_tokens` accepted such a token in 8 of 12 clusters, without waiting. A resumed import or re-embedding relies on that check.

**Cause.** A failed call to the leader left the token unchecked. It fails at once while the shard's placement names only stopped nodes.

**Fix.** The call is repeated until the deadline, and the request is then `shards_unreachable`. A later epoch in the placement refuses the token without a leader.
All 12 clusters then refused the token.

**Tests.** `test_token_from_before_a_recovery_does_not_resolve_while_its_shard_has_no_leader`, `test_session_reembedding_and_import_notice_the_loss_of_one_shard`.

**Cost.** Resolving needs a leader of each token's shard. So does a session's search that has to resolve its tokens, as after an alias's move.

**Independent test.** A model that wrote none of the fix lost the majorities of 3 of 8 shards. Such a token got 503 until the recovery, and right after it every
node refused exactly those three.
