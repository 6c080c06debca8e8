# Transient read errors during a start quarantined intact data

**Found by** a model that tested the storage fixes, and wrote none of them.

**Symptom.** Three reads of the WAL failed with `EIO` while two of three nodes started. Both quarantined their data, and the cluster stayed
without a majority, also after restarts without errors.

**Cause.** A start tried each read three times without a delay, and then took the log for damaged. It recognized a failure of the whole
disk only if that had begun before it read the identity files.

**Fix.** After a failed replay it reads the identity files again, past the page cache, and exits if it can read neither. Otherwise it
replays the log once more, and only a second failure counts as damage.

**Not fixed.** Errors that fail both replays but spare the identity files still look like a bad block. A node quarantines its data without
asking whether its peers can rebuild it.

**Test.** `test_read_errors_that_begin_during_the_replay_quarantine_nothing`. `tests/known_issues/test_start.py` has the open case.

**Cost.** A damaged log is read twice.
