# Statements of release 0.4.0 that contradicted each other

A model that listed the promises of `a6cce6b9` found 34 pairs of statements that disagreed, after [an earlier list](contradictions.md) of 24. Where a page promised more than the product
did, the product was fixed, or the bug stays listed as open. Where a page misdescribed a right behavior, it was corrected. "Earlier" marks a fix that has its own entry. "Read" means that nothing was run for that row.

| Contradiction | How it is settled | Evidence |
|---|---|---|
| A deleted document leaves all results at once, but a `local` search may show it | Page: the section on purging names the exception too, which a request must ask for | `each_consistency_level_keeps_its_promise_through_every_node` |
| A shard without a majority refuses writes, but accepts them for up to 2 s | No change. No node learns of a silent loss at once. The promise has that bound, and those writes end as `outcome_unknown` | `a_minority_refuses_within_two_seconds_and_its_entry_is_replaced` |
| A vector describes the current text, except after racing appends | Product, earlier: such a patch needs `if_version` | `test_racing_appends_keep_no_vector_of_only_one_text` |
| No token is ignored and all shards are searched, except under tenant routing | Page: each statement concerns the shards that can hold the tenants. No write to another shard can change the answer | `test_session_keeps_a_lost_token_through_a_search_of_another_tenant` |
| Shards serve without a metadata majority, but a splitting one did not | Product, earlier | `test_splitting_shard_serves_without_a_metadata_majority` |
| Tokens survive a reindex without a time limit, but old ones are refused | Page: the limit is a count of leaderships, and both pages name it | `MAX_INHERITED_LENGTH`, read |
| Cursors from before a rollback stay valid, also across reindexes, but both expire them | Page: a rollback expires only later cursors. Only tokens survive a reindex | `test_only_later_feed_cursors_expire_after_all_directories_return_to_a_copy` |
| Indexes are equal on all replicas, but a node with little memory writes other files | Page: the rows and the digest are equal | `merges_that_exceed_the_budget_leave_more_files_with_the_same_documents` |
| A version rises with each write, but bulk lines share one | Page: it rises with each request, and no read sees the state between such lines | 3,000 concurrent puts of one document got 3,000 versions |
| An external version must exceed all earlier ones, or only those of 7 days | Page: the sentence refers to the table below it | Read |
| The analyzer plays no part in a deletion, but prefixes, stems and stop words do | Page: the analyzer only spares documents, `prefix` selects longer words, and stop words count except under `or` | Dry runs: `refund` left `refunds`, `refu` with `prefix` took both, and `the parcel` with `or` left `the end` |
| Undecided means the same letters in sequence, but `$text` also lists words in another order | Page: both definitions include that case, which spares a document | Dry runs: `John Miller met Anna Smith` was undecided for `$text`, and not for `text` |
| Two lists of what an approximate search's misses depend on | Page: one list has all causes | Read |
| A score is null past the window, except for ties | Page: the exception is named | `test_equal_scores_share_their_rank_past_the_window` |
| The error of a search past its deadline, and which errors list shards | Page: it depends on whether the search had begun, and `no_quorum` can list shards | Read |
| A lost token is a 400, or a 504 | Page: a 504 while the log is shorter, since a replica cannot tell that from its own lag | Read |
| A bulk response has one token for each shard, or more | Page: more after a change of leader, because a rollback may lie between them | `split_bulk_response`, read |
| `positions` has the last write, or the end of the prefix | Page: the prefix, whose last entry need not be a write | Read |
| A document has three fields, or four. Any text is valid, or not | Page: `chunks` and the `query` syntax are named | `tests/test_chunks.py`, `tests/test_query_syntax.py` |
| The resource header of a document's deletion is required and optional | Reference: it says that generated clients must send it, and that a node does not need it | `check_header`, read |
| Which `shards` an equal creation request has after a split | Product, earlier: the original count and the current one. The page now says so | After one split, 1 and 2 got a 200, and 3 a 409 |
| `no_quorum` comes after 1 s of silence, or after 1.75 s | Page: the leader steps down after 1 s, and clients get the refusal after 1.75 s | `node_without_a_replica_holds_no_write_two_seconds_after_a_pause` |
| An upgrade keeps the command line, but the first node of a grown cluster exits | Page: the upgrade from 0.3.0 has a table of preparations | `test_member_of_a_grown_cluster_exits_if_its_settings_could_found_another` |
| One command line suits every start, but emptied founders can found a second cluster | Page: the exception is named wherever the rule is. Empty founders that nobody contacts cannot tell this from a first start | `wiped_majority_waits_for_the_survivor_instead_of_founding` |
| Reads, deletes and purges work on full disks, but can wait or fail | No change of the promise. The failures are [open bugs](../../docs/known-issues.md#full-disks) | `deletions_and_a_purge_free_full_disks`, and those bugs' expected failures |
| An only replica repairs one damaged block, but not a file's last, or one of the log | Product: [a copy of the directory](last-block-stops-only-replica.md). Page: a node exits only if both copies of a log block are damaged | `test_only_replica_repairs_the_last_block_of_each_file_after_a_stop`, `test_only_replica_survives_a_damaged_log_record` |
| An upgrade keeps API keys valid, but those with an ambiguous filter get a 403 | Page: a step. The old release did not record which meaning such a key has, so a guess could leak documents | `test_api_key_gains_no_document_through_upgrades` |
| The commands of either release will do, but those of 0.3.0 fail or omit collections | Page: only 0.4.0 and 0.5.0 will do, and older commands are upgraded before they run again | `tests/test_earlier_clients.py` |
| Backups in a directory keep their format, but 0.3.0 refuses them from version 4 | Changelog of 0.4.0: only the names of their objects stay | `manifest.rs`, read |
| The alerts show the health's conditions, but some had none | Product: [eight gauges and nine alerts](health-reasons-without-alerts.md) | `each_problem_has_a_gauge_and_an_alert` |
| Wait for `safe_to_stop`, which is never true below three replicas, and which Kubernetes does not ask | Page: what to do below three replicas, and when `/ready` suffices. The manifest still does not notice another node's failure during an update | `only_replica_of_a_shard_is_never_safe_to_stop` |
| An unadopted copy never replaces the original, but two kinds did | Product, earlier. One case [is open](../../docs/known-issues.md): nodes that have missed the adoption | `tests/test_clones.py`, `tests/test_moved_node.py` |
| Idempotency keys last 10 minutes, or 15 | Page: 10 are promised, and they take memory for 15 | `idempotency_keys_survive_a_restart_and_then_expire_with_their_files` |
| `admin` allows restoring, but `restore` needs `write` too | Page: both. Otherwise `admin` could write any document | `test_limited_keys_restore_their_collection_and_write_no_empty_backup` |

## Other faults of the manual

A model that used the release daily found the last two, and the model above the first.

| Fault | Fix | Test |
|---|---|---|
| The upgrade page omitted steps that only the changelog had, without which a node exits or waits, or keys get a 403 | It has them | None runs the page |
| A table of the README had a second separator and a row of three cells | It was already repaired | `test_each_row_of_a_table_has_the_cells_of_its_header` |
| After Getting started, three examples failed: 5 replicas on 3 nodes, the cancellation of a finished reindex, and a second collection `tickets` | They continue its examples | `test_examples_of_several_pages_run_in_order` |
