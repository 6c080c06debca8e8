# The restore of a backup without collections succeeded silently

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A scheduled backup of the new, empty cluster ran before the restore, which then printed nothing and exited with 0.

**Cause.** It looped over no collection.

**Fix.** It fails, and names `--backup`.

**Test.** `test_restore_of_a_backup_without_collections_fails` in `tests/test_backup.py`.

**Cost.** A script that restores an empty cluster's backup gets status 1.

**Independent test.** A model that did not write the fix reran the finder's script, which passes.
