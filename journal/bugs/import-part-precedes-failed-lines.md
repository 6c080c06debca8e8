# Behind a proxy, a resumed import left documents at an earlier row

**Found by** a model that tested the clients and searches, and wrote none of the code.

**Symptom.** After an outage behind nginx, the resumed import exited with 0. 96 deleted documents existed, and 861 had an earlier row.

**Cause.** After a 413, the next part of a batch was sent although lines of the previous one had failed with `no_quorum`. On resuming,
those lines applied last.

**Fix.** A batch ends at the first part with a transient error.

**Test.** `test_later_part_of_a_batch_does_not_precede_a_failed_line` in `tests/test_import_export.py`.

**Cost.** None; the import stopped at that line anyway.

**Independent test.** A model that did not write the fix reran the finder's script, and compared 74 imports with a model under kills, lost
responses and a size limit. It found nothing.
