# Sporadic read errors quarantined an intact mirrored log (partly open)

**Found by** a model that tested the storage fixes, and wrote none of them. It also wrote this fix.

**Symptom.** Every 20th read of the WAL failed while a node with an only replica started. It quarantined its data. A node with a log of one
copy started even when every third read failed.

**Cause.** A mirrored segment takes one read for each block. Every attempt at a long batch therefore failed, while the probe of one block
succeeded, as with a bad sector.

**Fix.** A block that cannot be read is read from its other copy.

**Test.** `test_sporadic_read_errors_do_not_quarantine_a_mirrored_log`.

**Cost.** None without errors.

**Independent test.** A model that wrote none of the fix failed every 3rd to 50th read, which quarantined nothing. **Open:** random errors in 5% or
10% of the reads quarantined the log in 10 of 10 starts, but not in 2%, nor a log of one copy at 10%. A block gets one read of each copy, so two
consecutive errors fail a whole batch; no fix was tried, and `test_bursts_of_read_errors_do_not_quarantine_a_mirrored_log` is an expected failure.
