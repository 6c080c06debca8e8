# An import that resumed late stopped at every batch

**Found by** a model that tested the clients and `import`, and wrote none of the code.

**How it showed.** An import of 600,000 valid rows with `external_version` was interrupted, and resumed after ten minutes. About 44,000 rows conflicted with their own first attempt, which passed `--max-rejects`. Each further run wrote one batch and stopped.

**Cause.** The limit counted rows that the interrupted import may have applied. They are no sign of a wrong file, and at most the batches in flight.

**Fix.** They do not count toward the limit, and a conflict in an expired batch says that the row may have been applied. They are still listed, because a conflict can also be with another writer.

**Test.** `test_rows_that_an_expired_batch_may_have_applied_do_not_stop_the_import` failed before.

**Cost.** None.
