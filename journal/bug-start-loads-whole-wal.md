# A start read the whole retained WAL into memory

**Found by** a model that tested resource limits, and wrote none of the code.

**Symptom.** A leader with 2 GiB of memory had kept 2.2 GiB of WAL for a follower with a full disk. Every start aborted.

**Cause.** Opening the WAL returned the payloads of all records, also of entries that checkpoints covered.

**Fix.** The WAL passes its records to a callback, one batch at a time. The replay keeps only each entry's term and location, as a
running node does, and then reads the entries that follow each checkpoint. The checkpoint interval, which bounds those, is at most a
quarter of the memory limit.

**Test.** `test_start_does_not_load_the_log_that_is_kept_for_a_full_follower`.

**Cost.** A start reads and verifies the WAL twice. The entries of a replica whose checkpoints keep failing are still loaded at once.
