# A bulk load aborts a node under a small `RLIMIT_DATA` (open)

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A restore of 8,000 documents with 1,000 distinct words each aborted a node under `prlimit --data` of 512 MiB in 3 of 3 runs. No data was lost.
It passed with 1 GiB, and with `--memory-limit 512MiB` alone. The second release passed 2 of 2 runs; the reason for that difference is not known.

**Cause.** The default budget is all of `RLIMIT_DATA`, which also counts pages that are not resident: an idle node had a `VmData` of 168 MiB with 36 MiB of
resident anonymous memory. Builds reserved 160 MiB, although their share was 96 MiB. Under a higher limit, the same budget reached a `VmData` of 573 MiB.

**Failed attempt.** A budget below the limit does not suffice, because builds reserved 160 MiB with every budget. With 352 MiB, 1 of 2 runs still aborted.
With 256 MiB, one run passed at about 500 MiB. A lower default would also refuse requests that succeed today. Building a memtable in parts was not tried.

**Test.** The expected failure `test_bulk_load_of_distinct_words_aborts_no_node_under_a_small_data_limit`, which is not strict, because the builds race with the writes.

**Cost.** None, since nothing was changed.
