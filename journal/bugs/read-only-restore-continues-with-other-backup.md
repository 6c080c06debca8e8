# From a read-only location, `restore --merge` continued with another backup

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A restore was killed, and the old cluster deleted two tenants and took a backup. `--merge` wrote that one, and left a tenth of each deleted tenant.

**Cause.** Only the location's record named the backup.

**Fix.** The cluster's record names it too. `--merge` reads that record of each collection that it would write, unless the location has one.
If the location lacks that backup, the command fails. Below cluster version 3, only a writable location has a record.

**Test.** `test_restore_without_a_record_in_the_location_continues_with_its_backup`, which failed before.

**Cost.** Two fields in the metadata of version 3, and one request for each collection.

**Independent test.** A model that wrote none of the fix restored from read-only mounts and from S3 servers that refuse uploads. It found two gaps:
a collection that [the newest backup left out](read-only-restore-skips-omitted-collection.md), and
[retention](retention-ignores-read-only-restore.md).
