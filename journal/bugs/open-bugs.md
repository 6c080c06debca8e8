# The tests of open bugs

The manual lists all [known issues](../../docs/known-issues.md). A gap that a fix left is described in that fix's entry.

Most expected failures are in [tests/known_issues](../../tests/known_issues). These are beside the tests of their fixes:

| Bug | Expected failure |
|---|---|
| The last 64 KiB of full disks | `known_issue_elections_continue_on_disks_that_stay_full`, and as a race `test_shard_elects_a_leader_while_every_disk_is_full` |
| An entry that a full follower cannot store | `known_issue_a_restart_before_the_withdrawal_blocks_no_read`, `known_issue_a_transfer_before_the_withdrawal_blocks_no_read` and `known_issue_a_hung_follower_does_not_prevent_a_withdrawal` |
| An election beside a newer, uncommitted log | `known_issue_a_restarted_majority_does_not_wait_for_an_uncommitted_write` |
| Revocations after drained nodes have exited | `known_issue_revocation_needs_no_drained_node_that_has_exited_while_a_member_was_down` |
| A [sudden start](../design/node-delays.md#what-failed) on a network that drops frames | `known_issue_sudden_start_on_a_network_that_drops_frames_fails_no_search` |
| A slow survivor of the loss of a zone | `known_issue_slow_survivor_of_a_zone_loss_leaves_searches_to_the_other_zone` |
| The move of an only replica | `known_issue_default_timeout_suffices_while_the_only_replica_moves_behind_a_slow_link` |
| A reindex on slow disks | `reindex_ends_under_writes_with_syncs_of_500_ms` |
| Synonyms on a hung disk | `node_with_a_hung_disk_changes_synonyms` |
| A purge in the child of a split of version 4 | None, because the simulator cannot split at that version any more |
| Searches after a split at 70% load | `child_begins_without_the_rows_of_its_sibling`, for one of its causes |

A bug with several triggers or symptoms has a test for at least one: a reindex on slow disks only for 500 ms.

## Without a test

| Bug | Found by a model that | Why it has none |
|---|---|---|
| Stalls and failed requests after a sudden start, in a large snapshot, and in an hour without faults | Ran the benchmarks | They [did not reproduce](failed-requests-under-load.md) on one machine |
| Low throughput in a flood | Tested floods of each kind of request | It is [a matter of CPU time](rule-overload.md), which the simulator does not charge |
| Single writes that outpace a reindex; a reindex of millions of tenants | Wrote the fixes around them | They were found by reading, and take a large load |
| Late metadata after the drain of an only replica; linearizable searches beside a distant node; most gaps below cluster version 5 | Wrote or tested the fixes around them | None was written |
| The CPU time of a deletion in e-mails | Tested the fix around it | None was written |
| A late refusal through an alias; a purge that `verify` starves | Ran the final checks | They were found last, and none was written |
| 311 MiB at a limit of 256 MiB | Wrote the fixes of the memory limit | It takes a load of four minutes |
| A slow reindex of large documents | Tested the pacing of reindexes | It takes a saturated machine |
| A slow search in one field | Tested daily use | It takes about a million documents |
| A creation in the last instant of a recovery; a clone whose nodes were replaced under 0.4.0 | Wrote or tested the fixes around them | They were found by reading, and none was written |
| Chunks that the Python client of 0.3.0 omits | Wrote the refusal of old clients | The server cannot tell that client from any other user of `httpx`, and the released code cannot change |

The [keyword score just after the version rise](late-finds-in-deletions-and-upgrades.md) has no test yet.

## Simulator seeds without a confirmed cause

| Seed | Failure | State |
|---|---|---|
| 97100088 of `--split --upgrade`, at `688f87be` | The checker lacked a split that was pending when the cluster stopped | A gap of the checker, by reading |
| 97100135 of `--split --upgrade`, at `688f87be` | A revocation waited for lost nodes | Fixed from version 5 on, by reading |
| 9501995 of `--combine`, at `e60a40ca` | `progress`: a revocation did not end while three of six nodes were lost and not yet drained | By reading, a gap of the simulator, since a revocation needs a majority of all nodes. It still fails |

## Suspected, and not reproduced

A model found the first three by reading its own fixes. None has a test yet.

- The children of a split that diverge before their first election do not halt.
- A forced recovery does not wait for the idempotency keys of an alias that moves only afterward.
- A forced recovery that is repeated after a restore from copies can reuse the versions of an epoch.
- In one combined seed each, a request's error named a cause that the simulator's checker did not expect then: an unfinished split, and, with `--follow`, the limit on pages of changes.
