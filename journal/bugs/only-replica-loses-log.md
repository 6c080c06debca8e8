# One damaged log record cost an only replica's node all its data

**Found by** a model that reviewed the manual's caveats, and wrote none of the code.

**Symptom.** After one flipped byte in the WAL, a one-node cluster did not start, and a node with peers quarantined its one-replica shards.
In a batch of the last 0.5 s before a crash, the byte silently removed acknowledged writes.

**Cause.** The WAL had checksums but no redundancy.

**Fix.** From cluster version 3 on, a node with a group whose target is itself alone writes mirrored segments: each block of 4 KiB is followed
by its copy, so one sync covers both. A batch is valid if either copy is. When mirroring begins, checkpoints release the earlier segments.
Log positions count both copies, so the limits of disk space hold. Parity was not built: a small batch shares its block with its
neighbors, so each would have needed 8 KiB.

**Not fixed.** Earlier releases cannot read such a segment, so versions 1 and 2 have none (`tests/known_issues/test_disk_faults.py`).

**Tests.** `mirrored_log_survives_the_loss_of_any_block` and `test_only_replica_survives_a_damaged_log_record`. The WAL's tests of crashes
and of a full disk also run with mirroring. Two tests of unrepairable logs now damage both copies, with unchanged assertions:
`single_node_with_a_corrupt_log_exits_and_keeps_its_files` and `quarantine_is_removed_for_lack_of_space_except_for_a_last_copy`.

**Cost.** Such a node writes its whole log twice, checkpoints up to twice as often, and keeps half as many entries for lagging followers.

**Independent test.** A model that did not write the fix overwrote one block of a log after each of about 100 power losses, also after
purges, upgrades from both releases and changes between one and three replicas. No write was lost. One start failed on a segment header
after nine such faults. A rerun that never damaged both copies of a block passed; by the code, a start rewrites neither a damaged header nor
a damaged second copy. It also found that [sporadic read errors quarantined the log](sporadic-errors-quarantine-mirrored-log.md).
