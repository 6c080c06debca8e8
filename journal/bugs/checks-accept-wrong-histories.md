# The checkers accepted wrong histories, and the fault tests avoided cases

**Found by** a model that audited the history of the tests. Another one, which wrote none of the product's code, changed them.

**How it showed.** The simulator and `raftsearch verify` passed with every known bug present.

**Cause.** False alarms had been answered with wider tolerances, and failing cases by leaving them out.

| Accepted or avoided | Now | Test with a wrong history |
|---|---|---|
| Almost any hybrid page past the first windows | An exact page equals that of one order of the real ties. Equal integer sums are no such tie. An approximate page follows the score formula | `a_widened_page_equals_one_order_of_its_ties`, `wrong_scores_of_a_widened_page_are_rejected`, `equal_integer_sums_tie_by_id` |
| Any cursor | It lists exactly the hits so far. The simulator reads five pages | `a_cursor_lists_exactly_the_hits_so_far` |
| Any shard list | Only shards that the request needs, and after a known loss of majorities exactly those | `a_failed_read_names_the_shard_of_its_key` |
| Any number of undecided events | 1% | `many_undecided_events_are_a_violation` |
| Results of version 1 after an upgrade | Only before its end | `results_of_version_1_are_accepted_only_before_the_end_of_an_upgrade` |
| `overloaded` and partial partitions in the availability check | Both count | |
| No reindex after a lost reply or an upgrade | Both harnesses reindex upgraded data, and `verify` sends idempotency keys | |

These breakages ran on the seeds from 0 on:

| Breakage | First failing seed | Check |
|---|---:|---|
| New shards accept writes before all old ones are retired | 4 | `retirement` |
| A purge waits for no new checkpoint | 6 | `purge` |
| The metadata finds no request's result | 10 | `progress` |
| A leader ignores that it commits nothing | 21 | `refusal` |
| Any replica of a pair counts as the survivor | 27 | `StaleRead` |
| The last WAL batch is synced without being written again | 406, alone of 600 | `progress` |

The checks found four bugs: [failing checkpoints](checkpoint-fails-forever.md), [an unknown outcome](refused-write-ends-as-unknown.md), [a 400](refusal-by-outdated-version.md) and
[a refused line](evaluated-line-reported-as-refused.md).

**Corrections of the harness.** The checker did not know that version 1 now refuses patches of named fields. The simulator kept tokens across a forced
recovery, and quarantines across the purge that ends an upgrade.

**Failed attempts.** Rejecting every `overloaded` failed rightly refused writes, because the simulator's thresholds make a few rows a backlog. Runs with
slow or full disks or the smallest limit still accept that refusal of a leader. A check that no undamaged node quarantines its data did not catch the WAL breakage in 600 seeds, and was dropped.

**Still accepted.** A 410 of the feed in a run with purges, if the reader may lack a deletion, whether or not a purge followed that deletion.

**Independent review.** A model that wrote none of the checkers' changes read them, and found three that were weaker than before. The oracle
accepted a 400 for the retry of an applied patch of named fields (`a_retry_of_an_applied_field_patch_is_not_refused`), and the simulator
no longer searched a re-created collection for its predecessor's document. Both are strict again.

**Second review.** A model that wrote none of those changes reviewed the last of them, and the limits that fixes had loosened. It then
[reverted the real fixes](reverted-fixes.md).

| Check | Verdict | Now |
|---|---|---|
| A run in which a pair stops | It discarded any error of the workload, and skipped the final checks | The recovery runs beside the workload, so every wait must succeed and the history spans it. `final_checks_follow_the_recovery_of_a_stopped_pair` |
| The 400 of version 1 for a patch of named fields | Right, but incomplete. It passed after a first result of 404 or 409, after a read had shown the patch, and after the upgrade when the first attempt had got `no_quorum` | All are rejected. `version_1_refuses_a_retry_only_if_it_may_have_refused_the_first_attempt`, `a_retry_of_an_applied_field_patch_is_not_refused` |
| The search of a re-created collection | Right, but nothing showed that it could find a document, and any error passed for an old token or a dropped collection | It must find the cycle's own document. Only the documented error or an outage passes |
| The scan after a purge, limited to JSON numbers since a parity block had turned `180` into `080` (seed 9800230) | That limit hid no copy, but false alarms remained possible. The scan missed compressed segments, columns and truncated copies, and skipped damaged nodes. In 26 of 150 seeds it missed live documents too | The value is a string with check digits. All nodes are scanned, and every live value must be found. Quarantines stay until a purge names one. `a_truncated_copy_of_a_replaced_document_is_a_violation` |
| Cursors of the format archives | Too weak: two equally wrong pages passed | Both cursors must continue the recorded page |
| The archived feed cursor after a purge | Right, since its reader lacks deletions | That is now the condition, and the cursor must still work with `include_deletions=false` |
| Any 410 with purges; any error of `mget` or an export | Too weak | An expiry needs an unread deletion, and an error a fault that explains it. `a_feed_cursor_expires_only_if_a_purge_may_have_erased_an_unread_deletion` |
| 60 s for the purge scenarios | Not needed | 20 s again |
| 15 s for each retry of a metadata request | Only a revocation needs it, for the lease of 5.5 s | 3 s again for all others |
| At least as many damaged replicas as the shard has | The counter rightly counts a reopened replica again, but any excess passed | Exactly the shard's replicas are damaged |
| `verify` ended an alias's sequence at a lost reply, and took no backups | Avoided cases | It sends idempotency keys and continues. It restores every backup. `a_lost_outdated_or_undeleted_document_is_rejected` |

**Third review.** A model that wrote none of the checks read their changes from `fbad6bc` to `d0f8b5d`, and gave the oracle six further wrong histories, of which
it rejected five. One check was weaker than before: the format archives discarded the ranked page of an API key with a filter, whose documents they now compare again. The others were at least as strict.
These were looser than their promises:

| Accepted or avoided | Now | Test |
|---|---|---|
| A feed's error that names shard 999 of one shard | Only shards of the reader's cursor | `a_failed_feed_page_names_only_shards_of_its_cursor` |
| Every 410 of the feed after the recovery of a pair | Only for a cursor of an earlier epoch | `a_forced_recovery_expires_only_a_feed_cursor_of_an_earlier_epoch` |
| A round of `verify` in which every backup fails, so that none is restored | One after the faults must succeed | |
| An alias whose acknowledged creation is lost in the sequence of a lost reply | It must exist if its removal returned `not_found` | |
| No collection with two replicas in `verify` | `--replicas 2`, with every kind of fault | `a_history_of_two_replicas_under_faults_has_no_violation` |

**Fourth review.** A model that wrote none of them read the last eight commits to `crates/testing` up to `a05b6bc`, and the changes since `b27c869` to both `access.rs` and
to the shard's `state_machine/main.rs`. All were as strict as before. It changed the following:

| Accepted or avoided | Now | Test |
|---|---|---|
| Disk losses were 1.5 s apart, and waited for full redundancy | They overlap. A group that has really lost its majority may stop, and the history must still hold | `overlapping_wipes_stop_a_group_without_a_silent_loss`, `a_lost_write_of_a_stopped_cluster_is_a_violation` |
| The founder test no longer checked the founders' own links, which need the metadata | A scenario checks them on whole nodes | `drained_founders_that_join_at_once_on_empty_directories_reach_each_other` |
| The parity test waits for the rewrite. That is right, since a file cannot have parity earlier, but it checked no repaired content | It checks the text and the external versions, also after a crash that precedes the wait | `test_files_from_before_a_change_to_one_replica_are_repaired` |
| `verify` retried a bulk line after any error | Only after an outage | `only_an_outage_explains_a_failed_bulk_line` |
| `verify` accepted a drop that denied its collection | Only for a retry without a key | |
| No test showed that `refusal`, `shard list` and `availability` can fail | Each has one | In `majority_loss.rs` |
| The limits test accepted any status and any dropped connection | Only statuses that a limit, an absent document or a deadline explains, and drops of bodies above 64 KiB | |

**Failed attempt.** Overlapping losses alone missed a planted breakage, in which the last of three voters continues, in 200 seeds: the survivor was always current. Half of these
wipes now strike two nodes while a third is cut off. With wipes made the most frequent fault, that catches it in 3 of 100 seeds.

1,700 ordinary seeds passed. Of 3,200 with such frequent wipes, none lost a write silently, and three raised false alarms. In two, a pair had moved before it lost both disks, which the
check now follows. The third is the last item here.

**Fifth review.** A model that wrote none of them read the lines that changed in existing checks from `1e59556` to `64b28ed`. Of the tests that left `tests/known_issues`,
it looked for each one's successor, without comparing all assertions. Three checks were weaker than before. It corrected them:

| Accepted or avoided | Now |
|---|---|
| After overlapping losses, a node that was down counted as a lost disk, so a run could skip its final checks with an intact majority | It keeps its last disk until a fault destroys that. `stopped_nodes_with_intact_disks_are_no_lost_majority` |
| The format archives removed the histories from every feed cursor, also when recording | Only for the comparison with an older cursor, and both must continue the feed alike |
| `edits.rs` no longer checked appends to one document at version 3 | It does again |

**Sixth review.** Another model read the changes of the fourth review, and found none weaker than before. It checked the fifth's three corrections, and tightened two:

| Still accepted | Now |
|---|---|
| After overlapping losses, a replica that reported damage, a node with a new disk id, and one that was down at every poll counted as lost without any fault | Only on a node whose disk a fault has damaged, wiped, destroyed or rolled back. `new_disk_ids_are_a_lost_majority_only_after_a_fault` |
| `edits.rs` allowed at most 30 of 30 appends in one entry, which is always true | One entry must have all 30 |

It also compared every assertion of the tests that left `tests/known_issues` from `1e59556` to `0eb0f02` with their successors. Five had lost something:

| Lost | Restored in |
|---|---|
| Every request through the other nodes succeeds while one flaps. The successor checked only the leaderships | The simulator's `availability.rs`. With an approximate revert of the fix, 1 of 12 seeds fails |
| No keyed write through an alias fails while its old collection is dropped. The successor accepts `no_quorum` | The same file. It passes with the fix reverted too, so only the successor guards that fix |
| The first attempt of a deletion succeeds behind a write that full followers refuse. The successor retries for 30 s | The same file. It fails without the leader's resignation |
| A delayed copy into a collection without tenants, and without a restart | `test_late_copies.py` |
| A deletion by a labelled Chinese name. The successor only searched | `text_matching.rs` |

Five kept their assertions with longer wall-clock timeouts, of 30 to 60 s instead of 5 to 20 s: the purge beside an emptied replica, the lagging follower, the unread escapes,
the moved founders and the recovery after a missed drop. No promise names those times, and they depend on the machine's load, so they stay.
The original versions of the first three, and of the first three rows above, passed once on a release build of `091bd75`.

CI had run the fault test's upgrade from the first release only. It now runs it from both.

**Cost.** None for the product, since only checks changed. CI runs one more upgrade. The checks' added time was not measured.

These remain:

- The simulator damages one node at a time, also with five replicas.
- Only the simulator checks availability, the refusal within 2 s, and a restart during the repair of two replicas.
- `overloaded` passes in the simulator's other runs and in `verify`. The error of a feed's first page may name any shard.
- An approximate hybrid page past the first windows is checked by its score formula, not by its ranks.
- With reindexes, a bulk request's atomicity is checked for keys that share a shard under all settings.
- The sequence of failed snapshot syncs compares the segments that exist after the power loss, and misses one that vanishes.
- The limits test ignores the errors of single bulk lines, and its [CPU bound](../design/memory-budget.md#the-cpu-bound) is loose.
- A false alarm: if a pair stops between a collection's creation and that of its shards, the recovery rightly plans those too, and the simulator reports `progress`.
