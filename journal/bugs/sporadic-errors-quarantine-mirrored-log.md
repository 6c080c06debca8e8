# Sporadic read errors quarantined an intact mirrored log

**Found by** a model that tested the storage fixes, and wrote none of them. It also wrote this fix.

**Symptom.** Every 20th read of the WAL failed while a node with an only replica started. It quarantined its data. A node with a log of one
copy started even when every third read failed.

**Cause.** A mirrored segment takes one read for each block. Every attempt at a long batch therefore failed, while the probe of one block
succeeded, as with a bad sector.

**Fix.** A block that cannot be read is read from its other copy.

**Test.** `test_sporadic_read_errors_do_not_quarantine_a_mirrored_log`.

**Cost.** None without errors.

**Independent test.** A model that wrote none of the fix failed every 3rd to 50th read, which quarantined nothing. Random errors in 5% or
10% of the reads still quarantined the log in 10 of 10 starts, but not in 2%, nor a log of one copy at 10%. A block got one read of each copy, so two
consecutive errors failed a whole batch.

**Second fix.** Each copy of a block gets three reads. A start that cannot read a long range repeats its attempts block by block, so only an
error that stays at one block is damage. Segments and checkpoint files had no retry, so one failed read marked a replica as damaged. They now get three reads too.

**Tests.** `test_bursts_of_read_errors_do_not_quarantine_a_mirrored_log`, whose bursts of two fail without the fix, as does `sporadic_read_errors_are_no_corruption`.
With random errors in 5% and in 10% of the reads, 10 of 10 starts became ready. With 30%, none of 3 quarantined, and 2 were ready within 8 s.

**Cost.** A bad sector is read three to six times as often before it is repaired or reported.

**Independent test of the second fix.** A model that wrote none of the fix failed 2% to 30% of the reads of a starting or running node in about 70 runs, at cluster versions
1 to 3. None quarantined data, lost a write or answered wrongly. From 20% on, some starts exited with the I/O error, and the next one had all data.
