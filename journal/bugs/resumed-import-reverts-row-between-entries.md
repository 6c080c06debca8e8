# A resumed import let an earlier row replace the last one

**Found by** a model that tested the clients and commands, and wrote none of the code.

**How it showed.** A node committed one batch in two entries, 20 s apart, and the response was lost. Resumed after 891 s, the import applied the first entry again and not the second. It exited with 0, and a closed ticket was open.

**Cause.** A batch without appends was repeated under its old idempotency key at any age, and the records of a request's entries expire one by one. [An earlier fix](resumed-import-reverts-rows-after-key-expires.md) covered only the parts that the import forms itself.

**Fix.** The checkpoint has the first send time of every unfinished batch. That time is a part of the keys of a batch without appends, and is replaced after 10 minutes. No request is repeated under an older key.

**Tests.** `test_resumed_batch_is_repeated_only_under_keys_that_cannot_have_expired`.

**Cost.** With `--checkpoint`, one more write of the checkpoint for each batch.

**What its tester found.** A model that wrote none of the fix showed that a checkpoint of release 0.4.0 was resumed with the new keys, which repeated its unfinished batches. The checkpoint's version has risen, so it is refused (`test_checkpoint_of_an_earlier_release_is_refused`).
