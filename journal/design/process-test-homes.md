# One home for each subject of the process tests

**Problem.** Backup, forced recovery, reindex and upgrade were tested by two harnesses: `crates/interface/cli/tests/end_to_end` in Rust, and
`tests/` in Python. A reader had to search both, and each had its own helpers for backups and archives.

**Decision.** Python is the home, because most of these tests and all of the fault injection were there already. No Rust test had an exact equal in
Python, so each was ported, and none was dropped. The Rust files are in commit 06f7ceba.

## Mapping

A ported test has its old name, with the prefix `test_`.

| Rust file | Test | New home |
|---|---|---|
| `backup.rs` | `incremental_backups_restore_to_a_cluster_of_another_size` | `test_backup_commands.py` |
| `backup.rs` | `restores_and_reindexes_in_one_epoch_share_no_version` | `test_backup_commands.py` |
| `backup.rs` | `restore_keeps_the_deleted_versions_of_its_tenants` | `test_backup_commands.py` |
| `backup.rs` | `s3_holds_incremental_backups` | `test_s3_server.py` |
| `backup.rs` | `s3_backup_is_found_under_a_literal_prefix_and_under_the_encoded_prefix_of_version_1` | `test_s3_server.py` |
| `backup.rs` | `s3_upload_may_outlast_the_timeout_of_an_export` | `test_s3_server.py` |
| `backup.rs` | `retention_applies_to_each_collection_that_was_backed_up` | `test_backup_commands.py` |
| `backup.rs` | `restore_recreates_unused_aliases_and_refuses_settings_that_it_cannot_apply` | `test_backup_commands.py` |
| `backup.rs` | `backup_under_writes_holds_a_prefix_of_the_shard` | `test_backup_commands.py` |
| `backup.rs` | `one_tenant_is_restored_beside_the_others` | `test_backup_commands.py` |
| `backup.rs` | `damage_to_any_file_is_detected_and_a_new_backup_does_not_inherit_a_missing_one` | `test_backup_commands.py` |
| `backup.rs` | `export_refuses_wrong_arguments_and_ends_with_its_node` | `test_backup_commands.py` |
| `backup.rs` | `a_restore_leaves_out_excluded_tenants` | `test_backup_commands.py` |
| `backup.rs` | `synonyms_of_all_restored_tenants_come_back_after_a_prune` | `test_backup_commands.py` |
| `recovery.rs` | `forced_recovery_keeps_the_surviving_replicas_and_invalidates_old_tokens` | `test_lost_majority.py` |
| `recovery.rs` | `old_copy_beside_an_empty_disk_serves_nothing_in_a_cluster_of_two` | `test_lost_majority.py` |
| `reindex.rs` | `a_reindex_shows_its_progress_refuses_a_second_one_and_can_be_cancelled` | `test_reindex_requests.py` |
| `reindex.rs` | `synonyms_survive_a_reindex_and_follow_its_analyzer` | `test_reindex_requests.py` |
| `reindex.rs` | `external_versions_of_deleted_documents_survive_two_reindexes` | `test_reindex_requests.py` |
| `reindex.rs` | `a_purge_after_a_reindex_covers_the_old_shards_and_a_backup_continues` | `test_reindex_requests.py` |
| `reindex.rs` | `the_replica_count_and_the_field_weights_change_in_place` | `test_reindex_requests.py` |
| `reindex.rs` | `a_session_survives_a_reindex_and_the_move_of_an_alias_but_not_a_drop` | `end_to_end/client.rs`, unchanged. It tests the Rust client |
| `upgrade.rs` | `new_cluster_is_founded_at_the_latest_version` | `test_cluster_version.py` |
| `upgrade.rs` | `held_version_rises_on_request_once_every_node_answers` | `test_cluster_version.py` |
| `upgrade.rs` | `cluster_of_the_previous_release_rises_by_itself_and_then_refuses_that_release` | `test_cluster_version.py` |
| `format_archive.rs` | `node_gives_the_recorded_responses_before_and_after_a_rewrite` | `test_recorded_responses.py` |
| `format_archive.rs` | `approximate_search_finds_the_neighbors_in_vector_lists` | `test_recorded_responses.py` |
| `format_archive.rs` | `backup_restores_and_takes_an_increment` | `test_recorded_responses.py` |
| `format_archive.rs` | `record_archive` | `support/single_node_archives.py`: `record_archive`. It is a tool, not a test |
| `format.rs` | `directory_of_format_version_1_gives_its_recorded_answers` | `test_recorded_responses.py` |

| Rust helper or fixture | New home |
|---|---|
| `expect_success`, `expect_error`, `expect_invalid`, `load`, `search`, `wait_until_converged` | `support/assertions.py`. The Rust ones stay for the other Rust tests |
| `create_ticket`, `read_documents`, `check_incremental_round_trip` | `support/round_trips.py` |
| `Fixture` | `ArchiveNode` in `support/single_node_archives.py` |
| `reindex` | `end_to_end/harness.rs`, for the tests of ranking and synonyms |
| `fixtures/format-N/complete.tar.gz` | `tests/archives/single-node-N.tar.gz`, with the same bytes |
| `fixtures/format-1/node` and `answers.json` | `tests/archives/directory-1`, with the same bytes |

## What keeps the assertions as strict

- `Cluster.write_bulk` repeats lines after a transient error, and `send_checked` accepts any 2xx status. The ported tests use `load_lines` and
  `expect_success`, which do neither. `expect_error` also checks the content type, for which `Response` gained a field.
- Python takes `1`, `1.0` and `True` for equal, and `serde_json` does not. Restored documents, field weights and recorded responses are compared as JSON text.
- The Python client returns a failed connection as a status, where the Rust one panicked. The test that expects "any status but 200" excludes it.
- The Rust launcher failed if a node did not exit with status 0 on SIGTERM. The ported tests assert that status.
- The Rust test parsed feed cursors with the product's `FeedCursor`. `decode_feed_positions` checks the checksum and reads the same five fields.

## Differences

- Nodes run with `--cores 2`, as in all Python tests. The Rust ones used every core.
- Tests that used the shared Rust cluster each have their own three nodes in three zones, so no other test's load runs beside them.
- Collections are created with `Cluster.create_collection`, which accepts any 2xx status.
- Loops over the released versions became parameters.
- The refusal of the old node is sought in its whole log, not in the last 20 lines.
- The slow upload also asserts that its proxy has delayed a connection.
- The recorder takes the version as an argument, and refuses to overwrite an archive.

## S3

The three S3 tests still run against SeaweedFS through `scripts/with-s3`, in the background of `.ci/run`. `MockS3` checks no signature, so it would
be less strict. A server for each test, inside the test's network namespace, was rejected: the slow upload would then hold a worker of `scripts/test` for over 130 s.
These tests share the machine's network with the Rust tests, whose launcher takes ports from 10,000 to 16,383, so their nodes use ports from 9,300.

## Checks

All on six cores of a busy machine, with a development build.

- The 34 cases without S3 passed five times in a row, in 65 to 97 s with four workers, and once more with a later binary that has chunks.
- The three S3 tests passed six times, in 154 to 162 s.
- With the comparison of feed positions inverted, and with that of the pages after a hit's cursor, the test of recorded responses fails. So it reaches both.
- The ported recorder wrote new archives with releases 1 and 3. Their documents equal the stored archives', their requests differ only in secrets, tokens and a
  cursor, and the tests pass on them. They were not kept.
