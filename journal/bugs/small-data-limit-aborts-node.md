# A bulk load aborts a node under a small `RLIMIT_DATA`

**Found by** a model that tested the operator's tools, and wrote none of the code.

**Symptom.** A restore of 8,000 documents with 1,000 distinct words each aborted a node under `prlimit --data` of 512 MiB in 3 of 3 runs. No data was lost.
It passed with 1 GiB, and with `--memory-limit 512MiB` alone. The second release passed 2 of 2 runs; the reason for that difference is not known.

**Cause.** The default budget was all of `RLIMIT_DATA`, which also counts pages that are not resident: an idle node had a `VmData` of 168 MiB with 36 MiB of
resident anonymous memory. Builds reserved 160 MiB, although their share was 96 MiB. Under a higher limit, the same budget reached a `VmData` of 573 MiB.

**Failed attempt.** A budget below the limit does not suffice, because builds reserved 160 MiB with every budget. With 352 MiB, 1 of 2 runs still aborted.
With 256 MiB, one run passed at about 500 MiB. A lower default would also refuse requests that succeed today.

**Fix.** The budget is `RLIMIT_DATA` less the threads' stacks and the cache's reserve, and a node refuses to start if that leaves under 256 MiB. A memtable whose build would exceed the share of
builds is [indexed again in parts](rewrite-exceeds-memory-limit.md).

**Tests.** `a_memtable_whose_build_exceeds_the_share_of_builds_is_split` and `test_bulk_load_of_distinct_words_aborts_no_node_under_the_least_data_limit`. The latter replaces an expected failure
under 320 MiB, which is now refused. It runs the same load under the figure of that refusal, and also requires every document to be written and purged.

**What its tester found.** Under the first figure, 418 MiB, four clients that put texts of 3.4 MB of distinct words aborted the node in 5 of 7 runs. Without the limit, the same budget reached a `VmData` of 446 MiB.
The node now subtracts 88 MiB more. That is a measured margin and no bound, because the only reservation of a use may have any size. Its load then aborted 0 of 3 runs at 506 MiB, against 2 of 3 at 418 MiB. The test also sends such texts, but did not fail without the margin.

**Cost.** Below a limit of about 900 MiB, the texts of a full memtable can be analyzed once more. Under `ulimit -d`, the budget is smaller than before.
