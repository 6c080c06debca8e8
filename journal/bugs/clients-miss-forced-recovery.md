# A session, a re-embedding and an import overlooked writes that a forced recovery lost

**Found by** a model that tested the clients, and wrote none of the code.

**How it showed.** One of three shards was recreated empty. A resumed import reported 300 rows, of which 225 existed, and a resumed re-embedding caught up with 196 of 300.
A session's `invalid_token` ended with its next write to that shard.

**Cause.** `resolve_tokens` compared epochs only for replaced shards. Both resumptions kept the token of a single shard. A session replaced a token by one of a later epoch.

**Fix.** `resolve_tokens` compares each token's epoch with that of its shard's leader. Checkpoints and cursors keep a token of every written shard, and a session keeps
a shard's token of the earliest epoch.

**Test.** `test_session_reembedding_and_import_notice_the_loss_of_one_shard`. The same change of the Rust client's sessions has no test.

**Cost.** `resolve_tokens` asks the leaders. It [waits](lost-token-resolves-without-leader.md) for a shard without one. A session that wrote to a recovered
shard fails until the program starts a new one. A checkpoint or cursor grows by one token per shard.

**Independent test.** A model that wrote none of the fix repeated the three cases, and each was refused. It found [a gap](lost-token-resolves-without-leader.md)
and [a regression](checkpoint-misjudges-its-collection.md), which are fixed.
