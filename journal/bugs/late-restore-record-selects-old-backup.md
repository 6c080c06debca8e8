# After one slow upload, a later restore selected an old backup

**Found by** a model that tested the fix of [restores from a full S3 server](restore-from-full-s3-hangs.md), which caused it. No release has it.

**Symptom.** S3 answered a restore's first upload after 25 s. After a newer backup, `restore --merge` into an empty collection of that name restored
100 of 1,000 documents, from the old backup, with status 0.

**Cause.** The restore abandoned the upload after 20 s and never cleared the record. A record without a token matches every empty collection of its name.

**Fix.** The 20 s limit only the retries, and a record whose upload failed is read back.

**Test.** `test_restore_clears_a_record_whose_upload_is_stored_late_and_fails`, which failed before. The finder wrote the fix.

**Cost.** A server that never answers an upload delays a restore by `AWS_TIMEOUT`. One that stores a file after it has failed both the upload and
the read still leaves the record.

**Independent test.** A model that wrote none of the fix reran the script that showed the bug, which passes. It tried no other input.
