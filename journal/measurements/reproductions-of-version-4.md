# The finders' reproductions against version 4

Each reproduction script shows one past bug on real processes. All 275 cases that the bug lists name ran once against the release build of `85d24795`,
7 at a time, beside a CI run, with release 0.1.0 as the previous binary. A model then classified each result that was not a pass.

| Result | Cases |
|---|---|
| Passed | 251 |
| Reported its bug | 3 |
| Inconclusive | 21 |
| Timed out | 0 |

| Class of the 24 | Cases |
|---|---|
| A real open bug | 0 |
| An intended change | 6 |
| A set-up that is now refused | 17 |
| Timing on the loaded machine | 0 |
| Cause not determined | 1 |

So [Known issues](../../docs/known-issues.md) needs no new row. Copies of 23 cases were adapted and run once each, up to four at a time on 3 cores: 22 passed, and one stayed inconclusive.
The copies were not run against a build with the bug, no other model has checked them, and they are not kept. The tests named below were not run for this entry.

## Intended changes

| Case and result | Cause | Adapted copy | Test of the promise |
|---|---|---|---|
| `interrupted_backup_keeps_erased_tenant`: bug, 2,000 documents remain | `--keep` now deletes a surplus backup [after 24 hours](../../docs/backup.md#deleting-old-backups). The documents were in that backup's objects, and none was in the temporary file | Passes with `--grace-hours 0`, the documented erasure | `test_retention_deletes_the_temporary_object_of_an_interrupted_backup` |
| `backup_stops_retrying_s3_early`: bug, exit status 1 | The backups outlasted the outage of 45 s. The mock then returned no stored object, so the lock, which is now read back for a conditional put, appeared taken over | Passes with a mock that stores objects | `test_backup_outlasts_more_than_ten_failures_of_s3` |
| `identifier_counts_three_times`: bug, a score ratio of 5.40 instead of 2 | An exact match now gets the highest possible score, `K1 + 1` = 2.2, for the prefix term and for the fuzzy term, as [Search](../../docs/search.md) says. 1 + 2.2 + 2.2 = 5.4, so the identifier adds no term | None. The control, without `fuzziness`, gives 1 + 2.2 = 3.2 | `test_exact_match_outranks_other_terms_at_any_length` |
| `backup_of_incomplete_restore` and its case `running`: inconclusive | They wait for a partly filled collection, which is now hidden until it is complete | Both pass if they interrupt the restore once `GET /v1/restores` lists it | `test_incomplete_restore_does_not_replace_its_backup`, `test_failed_restore_serves_nothing_and_is_reported_until_it_is_repeated` |
| `running_reindex_is_reported_as_cancelled`: inconclusive, also in two reruns | Its proxy takes the clients' list of aliases for a poll, [as before](final-checks.md#the-reproductions). A request trace showed that the command began its reindex only after the cancellation | Passes with that request exempted | `lagging_node_uses_no_replaced_synonyms_or_settings` covers outdated metadata, but not a client's poll |

## Refused set-ups

All 17 were inconclusive, because a node never became ready.

**Four join nodes to a sole founder,** which now [needs a restart with `--join`](../../docs/operations.md#grow-a-single-node). All four pass with that restart.

| Case | Test of the promise |
|---|---|
| `copy_from_before_growth_serves_alone` | `test_copy_from_before_growth_does_not_serve_while_peers_are_down` |
| `emptied_founder_founds_second_cluster` | `test_emptied_sole_founder_founds_no_cluster_while_members_are_paused` |
| `sole_founder_exits_on_damaged_identity` | `sole_initial_member_with_damaged_identity_files_is_rebuilt_from_a_joined_node` |
| `recovery_on_starting_node_uses_unloaded_metadata` | `starting_node_recovers_every_group` |

**Thirteen need cluster version 1,** at which [no client is served](../bugs/rule-versions.md). The copies use release 0.3.0 and hold version 3.
Twelve of them pass. That shows the same requests across today's rolling upgrade, and nothing about data of 0.1.0, which `tests/test_upgrade.py` covers.

| Refusal and its test | Cases |
|---|---|
| A peer of 0.1.0: `test_single_upgraded_node_of_an_old_cluster_names_the_procedure_and_can_be_rolled_back` | `deletion_ignores_excluded_stop_word`, `restore_stops_at_refused_synonym`, `backup_omits_synonyms`, `idempotent_retry_across_upgrade`, `upgrade_never_completes`, `restore_of_dot_segment_in_mixed_cluster` |
| `--hold-cluster-version 1`: `test_version_below_3_cannot_be_held` | `deletion_of_missing_key_at_version_1`, `backups_fail_after_rollback`, `patch_drops_fields_at_version_1`, `sorted_cursor_across_upgrade`, `text_field_patch_erases_other_fields_at_version_1`, `text_field_patch_erases_other_fields_after_upgrade`, `keyed_bulk_retry_conflicts_after_upgrade` |

The copy of `restore_of_dot_segment_in_mixed_cluster` stays inconclusive, because 0.3.0 already refuses the id that it needs.

## Cause not determined

`transient_read_errors_stop_shard_permanently` was inconclusive: a node read no block while its reads failed. So was a rerun, and another that waited 15 s instead of 3 s before the errors.
With that wait and random text instead of 5,000 spaces, reads failed on every node, and the shard resumed. The original documents probably no longer exceed the cache of 4 MiB, which was not measured.
`shard_resumes_after_reads_have_failed_on_all_of_its_replicas` tests [the promise](../bugs/transient-error-stops-shard.md).

## Not run

The run did not select the scripts of the first release's faults, the six of scale, `staggered_snapshots_lose_majority`, `wide_integer_stops_matching`,
`phrase_matches_across_comments` or `delayed_reindex_request_reverts_later_reindex`. A script of a race can also pass by chance.
