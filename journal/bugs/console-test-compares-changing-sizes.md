# A test of the console compared two sizes that change in the background

**Found by** CI, which refused a submission for it. It had passed in every local run.

**How it showed.** `test_banner_and_total_follow_the_map_after_splits` expected the total after two splits within 20% of the total before them, and got 8.0 and 11.7 MiB.

**Cause.** The test was wrong. It took a purge for a seal, but its 2,000 documents stay in a memtable, whose size is its allocated memory. A model polled that size: 11.7 MiB for about 1.5 s after the load, and then 6.0 MiB.
The children's memtables grow in steps of up to 2 MiB, and had 7.0 MiB in all. The test passed only if it read the first total late, and then by 0.2 MiB.

**Fix.** The test waits until the page's total equals the sum of the listed shards to 0.06 MiB, before and after the splits. `test_total_size_does_not_rise_while_the_children_rewrite_their_files` checks that a split does not raise that sum.

**Failed attempt.** Up to 8,200 documents, with a deletion or an overwrite before the purge, did not make the sizes stable: 4,096 documents had 6 MiB before the splits, and 8 or 12 MiB after them.

**Cost.** None. The refused submission's history was lost, and its changes were committed again as one. So the commits that the entries about memory, placement, long operations and combined checks name are not in this repository.
