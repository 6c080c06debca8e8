# An expired key's deletion continued

**Found by** a model that tested release 0.4.0, and wrote none of the code.

**How it showed.** It deleted a document that was written after the key had begun to get 401.

**Cause.** The check before each batch had existence and confirmation, but only the server checked the expiry.

**Fix.** `ClusterState::check_key` has all three, and both callers use it.

**Tests.** `test_deletion_stops_when_its_key_expires` in `tests/test_erasure.py`.

**Cost.** None measured.
