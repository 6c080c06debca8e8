# A slow backup's exports ended each other

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** With 256 MiB of memory, 400 writes per second and uploads at 500 KB/s, `backup` failed on a healthy cluster.

**Cause.** A node ends the exports that retain too much memory, apart from the first. The command repeated each one beside the others, and gave up
after five attempts.

**Fix.** A repeated export runs alone.

**Test.** `test_backup_succeeds_if_concurrent_exports_end_each_other`, which failed before.

**Cost.** While one shard is read again, no other is read.

**Independent test.** A model that wrote none of the fix repeated the slow backup under writes, which succeeded with 123 MiB of uploads for 106 MiB.
