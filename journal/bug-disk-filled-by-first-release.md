# A disk that release 0.1.0 has filled can stay full (open)

**Found by** a model that tested the upgrade to version 3, and wrote none of the code.

**Symptom.** After the upgrade and the deletion of three quarters of the documents, writes still failed in 4 of 8 runs. No document was lost.
Disks that a later release had filled recovered in all 4 runs.

**Cause.** Release 0.1.0 keeps no reserve. Neither a build fits, nor the checkpoint that would truncate the WAL.

**Not fixed.** Freeing space needs space first. Enlarge the disk.

**Test.** None. It took three nodes with disks of 400 MiB, and depends on timing. Three set-ups with one node did not show it.
