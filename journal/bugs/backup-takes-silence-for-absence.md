# Backups took a failed listing or one node's 404 for absence

**Found by:** models that tested the operator's tools, and wrote none of the code.

**Symptom.** After one failed `stat`, `--keep` deleted a kept backup's objects, and a restore wrote an excluded tenant.
The temporary file of a killed backup kept an erased tenant for good. A series of release 0.1.0 under an encoded S3
prefix hid the exclusions. One node's 404 dropped the synonyms, or failed the backup. A moving alias was lost, and a key
that is limited to an alias gave an empty backup.

**Cause.** The library's listing of a directory omits temporary files and entries that it cannot read. The other cases
also concluded from one place that something exists nowhere.

**Fix.** Directories are listed by name with `read_dir`, and `--keep` deletes temporary objects. Exclusions of both
prefixes count. A 404 for the synonyms counts only from a node that serves the collection, and one for a cursor only
from every node. Aliases are listed once, the collection's id is checked after its last part, and a limited key without
a collection is an error.

**Test.** In `tests/test_backup.py`, the tests of the failed `stat`, the temporary object, the encoded prefix, the node
that serves nothing, the moved alias, the successor and the limited keys.

**Cost.** One more request per collection.

**Independent test.** A model that did not write the fix excluded a tenant, and listed a refused node of the previous
release in `--url`. It found [the same mistake for deleted versions](backup-omits-deleted-versions-after-404.md). It
tried no new faults of listings.
