# An import reported rows as stored that a rollback had lost

**Found by** a model that tested the commands and clients across rollbacks, and wrote none of the code.

**How it showed.** It printed `20000 rows imported` and exited with 0, and the collection had 18,880 documents.

**Cause.** It checked its tokens only if one shard had several leaderships. The lost tokens were the children's, and the new one the parent's.

**Fix.** It always resolves its tokens at the end. [The rule](rule-lineage.md) has the decisions and the cost.

**Test.** `test_import_fails_after_a_rollback_to_before_a_split`.
