# The tests of open bugs

The README lists all [known issues](../../README.md#known-issues). A gap that a fix left is described in that fix's entry.

Most expected failures are in [tests/known_issues](../../tests/known_issues). These are beside the tests of their fixes:

| Bug | Expected failure |
|---|---|
| The last 64 KiB of full disks | `known_issue_elections_continue_on_disks_that_stay_full` |
| An entry that a full follower cannot store | `known_issue_a_write_that_one_of_two_replicas_cannot_store_blocks_no_deletion` |
| A deletion above the rest of the reserve | `known_issue_a_deletion_above_the_rest_of_the_reserve_blocks_no_smaller_deletion` |
| A reindex on slow disks | `reindex_ends_under_writes_with_syncs_of_500_ms` |
| Synonyms on a hung disk | `node_with_a_hung_disk_changes_synonyms` |
| The move of an only replica | `known_issue_a_node_with_late_metadata_finds_the_moved_only_replica`. The failures first showed at a load average of about 100; that they had this cause is not proven |
| A write that is forwarded over a stalled link | `test_write_that_is_forwarded_over_a_stalled_link_is_not_held` |
| A distant node | `health_is_green_beside_a_metadata_leader_with_a_round_trip_of_600_ms` |
| Idle connections to the peer port | `test_idle_connections_to_the_peer_port_leave_descriptors_for_clients` |
| A proxy's URL limit | A case of `test_url_length_of_a_copy_is_independent_of_the_shard_count` |
| A retry after a forced recovery has emptied a replaced shard; a purge in the child of a split of version 4 | The `should_panic` scenarios of `reindex_faults.rs` and `split_feed.rs` |
| Searches after a split at 70% load | `child_begins_without_the_rows_of_its_sibling`, for one of two causes |
| An election beside a voter whose start-up hangs | `known_issue_restarted_voters_do_not_wait_for_a_voter_whose_start_hangs` |
| The console | The expected failures of `python/tests/test_console.py` |

Among the expected failures that are not strict, because they depend on a race or on the machine's speed, are
[concurrent export pages](export-pages-exceed-memory.md), [a slow restore](light-load-stalls-restore.md), and the false reports of damage by a removed replica's [snapshot](removed-replica-deletes-snapshot.md) and [reads](read-of-removed-replica-reports-damage.md).

A bug with several triggers or symptoms has a test for at least one: a reindex on slow disks only for 500 ms.

## Without a test

| Bug | Found by a model that | Why it has none |
|---|---|---|
| Stalls and failed requests after a sudden start, in a large snapshot, and in an hour without faults | Ran the benchmarks | They [did not reproduce](failed-requests-under-load.md) on one machine |
| Low throughput in a flood | Tested floods of each kind of request | It is [a matter of CPU time](rule-overload.md), which the simulator does not charge |
| A slow reindex beside writes that get 429 | Tested client histories and the operator's tools | It [takes a saturated machine](leads-of-clients-histories-and-operations.md), and so depends on its speed |
| A small disk that stays full after another program has filled it | Tested the fixes for full followers | It showed only under random faults. `test_deletions_free_a_disk_that_the_first_release_has_filled` shows the same lack of space for a checkpoint |
| Budgets that grow with splits; an election that waits for a newer log; the gaps below cluster version 5 | Wrote or tested the splits | None was written |
| Other spellings of an excluded flag; a charset that is declared inside Base64; the CPU time of a deletion in e-mails; a reindex that leaves the initial shard count | Tested the fixes around them | None was written |
| A slow search in one field | Tested daily use | It takes about a million documents |
| The console's map during a split, and its charts of bulk lines | Used the console in Chromium | None was written |
| The original of an adopted directory beside nodes that missed the adoption; a clone whose nodes were replaced under 0.4.0; a merge within one collection's backup | Wrote the fixes around them | They were found by reading, and none was written |
| Failed requests while a zone is lost and returns | Ran the benchmarks | On one machine they showed only near saturation, and a kill frees shared cores |
| A node that loses 5% of its packets | Measured lossy nodes | None was written |
| Chunks that the Python client of 0.3.0 omits | Wrote the refusal of old clients | The server cannot tell that client from any other user of `httpx`, and the released code cannot change |

The [keyword score just after the version rise](late-finds-in-deletions-and-upgrades.md) has no test yet.

## Attempts to reproduce

- **Memory limit.** One node at 256 MiB peaked at 269 MiB with `--cores 2` and at 339 MiB with `--cores 8`, in one run each of a development build. About 50 MiB were mapped files.
  So the excess grows with the threads. Immediate purging gave 333 MiB, and no huge pages 307 MiB.
- **Moves with one replica.** Drains under load, with random pauses of up to 0.8 s, failed no request. With pauses of up to 1.3 s, searches timed out with and without moves.
  In the simulator, a delay of 300 ms from the metadata leader to the entry node failed 63 searches in four seeds with moves. No run without moves was compared with that.

## Simulator seeds without a confirmed cause

| Seed | Failure | State |
|---|---|---|
| 97100088 of `--split --upgrade`, at `688f87be` | The checker lacked a split that was pending when the cluster stopped | A gap of the checker, by reading |
| 97100135 of `--split --upgrade`, at `688f87be` | A revocation waited for lost nodes | A known issue, by reading |
| 7100093, at `c7f00090` | A search was `overloaded` just after a clock jump | Not traced. Its options were not recorded |

The property test `noisy_loads_converge_and_then_move_almost_nothing` has random seeds. It failed once, with 28 moves for a limit of 25: `seed` 5960709300423574119, 5 zones, `noise` 0.19679794399840553.
