# From a read-only location, `restore --merge` skipped its unfinished collection

**Found by** a model that tested the fixes of interrupted restores, and wrote none of them.

**Symptom.** A restore stopped in its second collection, and a scheduled backup stored only the first. `--merge` took that backup and exited with 0.

**Cause.** It read the cluster's records only for the collections of the newest backup, which leaves unfinished ones out.

**Fix.** It also reads those of the collections of older backups, and follows one whose backup the location has.

**Test.** `test_restore_without_a_record_in_the_location_continues_after_a_backup_has_left_it_out`, which failed before.

**Cost.** If the cluster has a collection that the newest backup lacks, `--merge` without `--backup` reads older manifests. If one holds it, it must be available.
