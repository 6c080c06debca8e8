# A resumed import repeated appends after a power loss or a long outage

**Found by** a model that tested the fixes of deletions, clients and commands, and wrote none of them.

**Symptom.** After a power loss of the import's machine, 1,100 of 2,000 appends applied twice. With a high `--retry-timeout`, a resumed
import also retried a request after its idempotency key had expired.

**Cause.** The checkpoint was never synced, and the key's age was checked only at the start.

**Fix.** Each checkpoint and its directory are synced. A repeated request ends when its key expires.

**Test.** `test_import_syncs_each_checkpoint` and `test_resumed_append_is_not_retried_after_its_key_expires`. The finder wrote the fix, so it has had no independent test.

**Cost.** With `--checkpoint`, two syncs for each batch, and six for one with appends.
