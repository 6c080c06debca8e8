# Tests that raced with background work

**Found by** a model that read the recent process tests and repeated them on overloaded cores. It wrote none of them. In each case the test was wrong.

| Test | Interleaving | Failures | Change |
|---|---|---|---|
| `test_repeated_deletion_by_text_continues_its_scan` | Its 20 attempts have the wall time of four scans, so they fail on less than a quarter of a core | 4 of 6 | It repeats the request for 180 s. No attempt has the time for a whole scan, as before. The number of attempts is no longer bounded |
| `test_start_fits_the_memory_limit_that_its_refusal_names` | It read the memory of the memtables once, and expected 80% of that after a restart. The first figure was 268 to 377 MiB and rising, probably with the combined index. The second is 206 MiB | 4 of 6 | It waits until every replica has opened, and they have applied 80% of the entries |
| `test_purge_succeeds_beside_an_emptied_replica_with_a_long_log` | The follower has no headroom from about 19 MiB of log, and stops storing entries 2 s later. It reached the expected 32 MiB only if the last writes were fast | 1 in the suite; 5 of 6 probes stayed below | It waits for the full disk. Without headroom, no log can be written again, which is the case that it tests |
| `test_only_replica_repairs_the_last_block_of_each_file_after_a_stop` | An idle shard is compacted after 1 to 2 s. If that preceded the purge, no state file existed | 4 of 4 probes with a delay of at least 1 s | A second collection keeps a state file, and the test waits for a segment |
| Five polls of a node's files | `Path.glob` and `stat` raise `FileNotFoundError` if the node removes a directory or a file meanwhile | None seen | `read_file_statuses` skips those |
| The clusters of `python/tests` | Two workers could choose overlapping ports before either cluster listened | None seen | Each holds the first port of a block, as in `tests` |

[A further failure](current-checkpoint-keeps-disk-full.md) was a bug of the product.

**Cost.** None.
