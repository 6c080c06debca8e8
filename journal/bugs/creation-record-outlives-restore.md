# The record of a restore that was killed during creation stayed for good

**Found by** a model that tested the fixes of interrupted restores, and wrote none of them.

**Symptom.** Under random kills, `--merge` asked for a deleted backup whose restore had finished. If that backup still existed, a merge into an empty
collection wrote it instead of the newest.

**Cause.** The record from before the creation has no token, and matches any empty collection of its name. The continuation cleared the matching records
only after it had written documents.

**Fix.** A merge clears that record as soon as it has stored its own, if it restores all of its tenants.

**Test.** `test_restore_that_was_killed_during_creation_selects_no_backup_after_it_has_finished`, which failed before.

**Cost.** A merge reads the records once more for each collection.
