# A re-embedding got `invalid_token` instead of `CursorExpiredError`

**Found by** a model that tested the commands and clients across rollbacks, and wrote none of the code.

**How it showed.** After a rollback to before a split of its target, the error said that the token was not from that collection.

**Cause.** The token of an unknown child counted as foreign.

**Fix.** Once the metadata confirms that it is unknown, such a token is lost. So is one of an unknown generation. [The rule](rule-lineage.md) has the decisions and the cost.

**Test.** `test_reembedding_cursor_expires_after_a_rollback_of_a_change_of_its_target`.
