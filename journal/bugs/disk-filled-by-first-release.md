# A disk that release 0.1.0 has filled can stay full (open)

**Found by** a model that tested the upgrade to version 3, and wrote none of the code.

**Symptom.** After the upgrade and the deletion of three quarters of the documents, writes still failed in 4 of 8 runs. No document was lost.
Disks that a later release had filled recovered in all 4 runs.

**Cause.** Release 0.1.0 keeps no reserve. Neither a build fits, nor the checkpoint that would truncate the WAL.

**Partial fix.** Each retry of a failed checkpoint counted as work that frees space, so the disk never counted as full. The node kept its
leaderships and applied no deletion. Retries no longer count (`retries_of_failed_checkpoints_do_not_keep_a_disk_from_counting_as_full`).
The cluster then became green in 10 of 12 runs. In the others it accepted single writes, but one node stayed full, and a purge got 504.

**Not fixed.** Live documents that only the WAL holds must be copied before any of its segments is freed, so without a peer no order of steps
works on a disk with less free space than that. With peers, the node could give up its replicas, which it does only for a purge, and did not
in these runs, which preceded a fix of that. Enlarge the disk, or empty the directory.

Deleting more does free it. With 1 MiB free, 200 remaining documents of 20 KB kept the log of 16 MB, and 10 did not.

**Test.** `tests/known_issues/test_disk_faults.py`, an expected failure.

**Cost.** A node whose checkpoints keep failing for lack of space now counts as full, and so gives up its leaderships. Nothing was timed.
