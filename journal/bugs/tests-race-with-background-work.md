# Tests that raced with background work

**Found by** a model that read the recent process tests and repeated them on overloaded cores. It wrote none of them. In each case the test was wrong.

| Test | Interleaving | Failures | Change |
|---|---|---|---|
| `test_repeated_deletion_by_text_continues_its_scan` | Its 20 attempts have the wall time of four scans, so they fail on less than a quarter of a core | 4 of 6 | It repeats the request, and each dry run that measures a scan, for 300 s. No attempt has the time for a whole scan, as before. The number of attempts is no longer bounded |
| `test_start_fits_the_memory_limit_that_its_refusal_names` | It read the memory of the memtables once, and expected 80% of that after a restart. The first figure was 268 to 377 MiB and rising, probably with the combined index. The second is 206 MiB | 4 of 6 | It waits until every replica has opened, and they have applied 80% of the entries |
| `test_purge_succeeds_beside_an_emptied_replica_with_a_long_log` | The follower has no headroom from about 19 MiB of log, and stops storing entries 2 s later. It reached the expected 32 MiB only if the last writes were fast | 1 in the suite; 5 of 6 probes stayed below | It waits for the full disk. Without headroom, no log can be written again, which is the case that it tests |
| `test_only_replica_repairs_the_last_block_of_each_file_after_a_stop` | An idle shard is compacted after 1 to 2 s. If that preceded the purge, no state file existed | 4 of 4 probes with a delay of at least 1 s | A second collection keeps a state file, and the test waits for a segment |
| `test_documents_of_distinct_compounds_stay_within_the_memory_limit` | Its set-up waited 180 s for the first build. The whole test usually takes under 25 s | 1 in the suite, at a load average above 100 on 32 cores | It waits 600 s. Its limits on memory are unchanged |
| Five polls of a node's files | `Path.glob` and `stat` raise `FileNotFoundError` if the node removes a directory or a file meanwhile | None seen | `read_file_statuses` skips those |
| The clusters of `python/tests` | Two workers could choose overlapping ports before either cluster listened | None seen | Each holds the first port of a block, as in `tests` |

[A further failure](current-checkpoint-keeps-disk-full.md) was a bug of the product.

**Not changed.** Two more tests failed once in that overloaded run, and were not traced. The scan of `test_frequently_written_document_does_not_starve_a_deletion` did not end in its 40 s; the whole test usually takes 9 s.
`test_unreleased_parent_leaves_memory_for_other_collections` could not write for 10 s, and the next attempt succeeded. Their limits are what they test.

**Cost.** None.

## Later failures and verdicts

`test_node_that_missed_a_split_completes_the_majorities_on_a_small_disk` failed in a run of CI, and in 7 of 16 repetitions with release builds. Its set-up waited for the parent's files to disappear, but an idle child writes no checkpoint just to remove the last one.
After 15 s it now sends a purge, and accepts one remaining file. Only its author has checked that change.

A model that wrote none of these tests calls three of them weaker now: the repeated deletion, which would accept very slow progress; the long log, slightly; and [the console's total](console-test-compares-changing-sizes.md), which leaves the server's sum to another test.
A change of the importer had also left `resent_batches` without a test, which `test_batch_stays_expired_after_it_has_got_new_keys` now is.
