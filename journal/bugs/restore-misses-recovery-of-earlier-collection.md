# `restore` reported success after a forced recovery had lost documents of an earlier collection

**Found by** a model that tested the fixes of interrupted restores, and wrote none of them.

**Symptom.** `recover` ran between two collections. The command exited with 0, and the first had 15 of its 20 documents.

**Cause.** Tokens were checked only at the end of their own collection.

**Fix.** The command checks them again at its end, and a refusal names the collection and the backup. That collection's records are cleared by then,
so `--keep` treats it like any recovered collection.

**Test.** `test_restore_notices_the_loss_of_an_earlier_collection`, which failed before.

**Cost.** One request for each collection but the last. The command also fails if one of them has been dropped or is unavailable.
