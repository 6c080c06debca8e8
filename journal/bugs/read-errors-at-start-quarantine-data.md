# Transient read errors during a start quarantined intact data

**Found by** a model that tested the storage fixes, and wrote none of them.

**Symptom.** Three reads of the WAL failed with `EIO` while two of three nodes started. Both quarantined their data, and the cluster stayed
without a majority, also after restarts without errors.

**Cause.** A start tried each read three times without a delay, and then took the log for damaged. It recognized a failure of the whole
disk only if that had begun before it read the identity files.

**Fix.** After a failed replay it reads the identity files again, past the page cache, and exits if it can read neither. Otherwise it
replays the log once more, and only a second failure counts as damage.

That left errors which fail all reads of the log but spare the identity files. A failed read now counts as damage only if it fails four
more times, each directly after the first or the last block of the same file was read past the page cache. Otherwise the node exits and
changes nothing. An error of single blocks that outlasts both replays cannot be told from a bad sector.

**Tests.** `test_read_errors_that_begin_during_the_replay_quarantine_nothing` and
`test_cluster_resumes_after_the_logs_of_a_majority_were_unreadable_for_one_start`.

**Cost.** A damaged log is read twice. If a whole log file stays unreadable, the operator has to empty the directory.

**Independent test.** A model that did not write the fix failed the log's reads in several patterns. The node started or exited with its
data, except that [intermittent errors quarantined a mirrored log](sporadic-errors-quarantine-mirrored-log.md).
