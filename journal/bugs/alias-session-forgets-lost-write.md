# A session on an alias forgot a write that a rollback had lost

**Found by** a model that tested the commands and clients across rollbacks, and wrote none of the code.

**How it showed.** After a rollback to before a reindex, the session's search showed "open", although it had written "closed". The alias had never moved.

**Cause.** `resolve_tokens` left out every unknown token as another collection's.

**Fix.** It leaves out only a token of a collection that exists and has not lost it, or that was dropped. [The rule](rule-lineage.md) has the decisions and the cost.

**Test.** `test_alias_session_forgets_only_the_writes_that_another_collection_has_or_had`.
