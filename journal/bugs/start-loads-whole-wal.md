# A start read the whole retained WAL into memory

**Found by** a model that tested resource limits, and wrote none of the code.

**Symptom.** A leader with 2 GiB of memory had kept 2.2 GiB of WAL for a follower with a full disk. Every start aborted.

**Cause.** Opening the WAL returned the payloads of all records, also of entries that checkpoints covered.

**Fix.** The WAL passes its records to a callback, one batch at a time. The replay keeps only each entry's term and location, as a
running node does. At first it then loaded the entries after each checkpoint, which took 2.4 GiB after checkpoints had failed during
600 MiB of writes. Now only uncommitted entries are loaded. The applier reads the others from the WAL, 2 MiB at a time, also when a damaged
replica reopens. Meanwhile the replica abstains from confirming a search hit that is older than those entries.

**Tests.** `test_start_does_not_load_the_log_that_is_kept_for_a_full_follower` and
`test_start_does_not_load_the_entries_of_a_replica_whose_checkpoints_failed`.

**Cost.** A start reads and verifies the WAL twice. A damaged replica whose entries exceed the memory for them keeps the WAL from shrinking.

**Independent test.** A model that wrote none of the fix killed both healthy nodes three times while they kept up to 600 MiB of log for a full
follower. Each start peaked below 150 MiB, and no write was lost. It did not try failing checkpoints.
