# A resumed import repeated appends after a power loss

**Found by** a model that tested the fixes of deletions, clients and commands, and wrote none of them.

**Symptom.** After a power loss of the import's machine, 1,100 of 2,000 appends applied twice. With an aged time in its checkpoint, a resumed
import also retried a request after its key's 10 minutes. A real outage of 15.5 minutes gave no second append, probably because it also
delayed the check at the start.

**Cause.** The checkpoint was never synced, and the key's age was checked only at the start.

**Fix.** Each checkpoint and its directory are synced. A repeated request ends when its key expires.

**Test.** `test_import_syncs_each_checkpoint` and `test_resumed_append_is_not_retried_after_its_key_expires`.

**Cost.** With `--checkpoint`, two syncs for each batch, and six for one with appends.

**Independent test.** A model that did not write the fix cut the power of a concurrent import five times per run. Every append applied once, but
[rejected rows were lost](import-loses-rejected-rows.md). It did not wait for a key to expire.
