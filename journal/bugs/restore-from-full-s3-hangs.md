# A restore from a full S3 server hung without output

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** `restore` printed nothing for over seven minutes, although the server served reads.

**Cause.** It first writes its optional record. The server answered 500, which is retried for an hour.

**Fix.** That write is retried for 20 s, after which the location counts as read-only. Clearing a stored record keeps the hour.

**Test.** `test_restore_succeeds_from_a_full_s3_server`, which timed out before.

**Cost.** After an outage of 20 s at that moment, only the cluster records the restore.

**Independent test.** A model that wrote none of the fix restored from a full SeaweedFS in 20 s. It found that the timeout [left a stored record
behind](late-restore-record-selects-old-backup.md).
