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

The checks found four bugs: [failing checkpoints](bug-checkpoint-fails-forever.md), [an unknown outcome](bug-refused-write-ends-as-unknown.md), [a 400](bug-refusal-by-outdated-version.md) and
[a refused line](bug-evaluated-line-reported-as-refused.md).

**Corrections of the harness.** The checker did not know that version 1 now refuses patches of named fields. The simulator kept tokens across a forced
recovery, and quarantines across the purge that ends an upgrade.

**Failed attempts.** Rejecting every `overloaded` failed rightly refused writes, because the simulator's thresholds make a few rows a backlog. Runs with
slow or full disks or the smallest limit still accept that refusal of a leader. A check that no undamaged node quarantines its data did not catch the WAL breakage in 600 seeds, and was dropped.

**Still accepted.** Any 410 of the feed in a run with purges, and any error of an export or `mget` outside the availability check.

**Independent review.** A model that wrote none of the checkers' changes read them, and found three that were weaker than before. The oracle
accepted a 400 for the retry of an applied patch of named fields (`a_retry_of_an_applied_field_patch_is_not_refused`), and the simulator
no longer searched a re-created collection for its predecessor's document. Both are strict again. Still open: after a two-replica group has
stopped, the simulator discards the workload's error, and skips its final checks of upgrades, purges and power loss.

**A false alarm.** Seed 9300090 aside, which showed [a real bug](bug-checkpoint-fails-forever.md), one of 4,100 new seeds failed: with `--reindex`,
seed 9800230 found write 80 after a purge. The bytes were `"write":080` in a parity block, at the offset of the live `"write":180`. The scan now
accepts only JSON numbers; no second model has checked that change. Parity could still turn one valid number into another.
