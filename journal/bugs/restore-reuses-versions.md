# A restore reused versions

**Found by** models that tested backups, and wrote none of the code.

**Symptom.** After a second restore of one backup, or a restore that followed a reindex, an `if_version` from before matched another
write and overwrote it.

**Cause.** Each began at the first index of the epoch after the backup's.

**Fix.** From version 3 on, shards that begin in an epoch above 0 begin at an offset that the collection's random id selects among 2^39.
A stale `if_version` equals a document's version with a chance of at most 2^-39, under any name and in any cluster. A counter of epochs
in the metadata was rejected: restore drills would exhaust the 4,095 epochs, and a new cluster would not know it.

A forced recovery at first still began at the first index of its epoch, so two restores shared versions again after one recovery each. It now uses the same offset.

**Tests.** `test_restores_and_reindexes_in_one_epoch_share_no_version`, `test_recovered_restores_of_one_backup_share_no_version`.

**Cost.** Such an epoch has room for at least 2^39 entries instead of 2^40. The versions of two restores are distinct, but not ordered.

**Independent test.** A model that did not write the fix restored one backup three times while a node was down, and
restarted nodes afterward. The replicas recovered, and no version repeated.
