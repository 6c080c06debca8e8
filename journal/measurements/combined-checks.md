# Combined features in the simulator, and what the checks catch

The runs through ec99bfbb used a development build on six cores of a shared machine, and the later ones the profile `simulation` on seven, where a seed took about 2 s of one core. A model wrote the checks and traced the failures.

## New seeds of `--combine`

| Build | Seeds | Failures |
|---|---|---|
| 6ac31d5b | 120 from 3000000 | None |
| 6ac31d5b | 5,000 from 3001000 | 5 |
| 682fa63f | From 4000000, stopped before the 1,000th | 4 |
| 1506b28e | 1,000 from 5000000, and a part of the next 1,000 | 1 |
| 30a38f2a | 5,000 from 6000000 | 3 |
| ec99bfbb | 300 from 7000000 | None |
| b514f24d | From 8000000, stopped after 23 minutes of CPU time, without a count | None |
| 42b2d971 | 4,250 from 8010000 | 2 |
| 2da33e03 | 3,250 from 8020000. The time ended before the 5,000th | None |

| Seed | Cause | Change |
|---|---|---|
| 3005986 | Product: [a publication at version 4 fenced no write](../bugs/publication-at-version-4-fences-no-write.md) | Fixed |
| 3003710 | Product: [a merge that began during a split failed](../bugs/merge-during-split-is-not-published.md) | Fixed from version 5 on |
| 3002220, 3003470 | Check: one full disk refused a bulk request of 4 KiB, as the manual says. Only the first seed was traced; the second has the same message | `availability` accepts that. A first guess, that a full leader refuses single writes, had a test that passed without its fix, and was dropped |
| 3001616 | Check: a node that shuts down applies the metadata, but keeps its routes, and so named a parent | `cause` skips that rule for a node that is not ready |
| 4000023, 4000053, 4000063, 4000614 | Check: `parent` took a stopped node without files of a child for one without the child, but an empty child has no files | A node counts unless it stopped before any node had the child |
| 5000636 | Check: every node that knew of a split lost its disk, so the history lacked the children | The simulator keeps the metadata from before each loss |
| 6001522, 6003482, 6004545 | `cause`: a read got `overloaded` long before its deadline. In each, the monotonic clock of another node jumped during the 1 to 12 ms of the request, so the deadline probably passed on the node that served it. No log names that node | These seeds pass at b514f24d without a fix. Scenarios showed [three such failures of the product](../bugs/clock-jump-is-reported-as-overload.md), which are fixed |
| 8011173 | Check: both nodes lost power 20 ms after the children's elections, before the next poll of `parent`. It dated the empty children to the restart of one node, and took the other for one without them | A group dates from the first poll that missed the node. `power_loss_just_after_the_deletion_of_a_parent_loses_no_child` has that case |
| 8012999 | Product: [the retry of a merge's end fenced no write after the version rise](../bugs/retry-after-version-rise-fences-no-write.md) | Fixed |

The 5,000 seeds from 3001000 had 8,381 automatic splits, 280,514 deferred builds, and 652,269 searches of a segment by its 2-bit codes. CI asserts that its 120 combined seeds reach each of those.

## New seeds of the small-disk scenarios

These are the 14 scenarios of `full_disks.rs` without `overwrites` in their names, with `SCENARIO_SEEDS`. One seed of all takes about 17 s of one core, and the time ended long before the intended 500.

| Build | Seeds of each scenario | Failures |
|---|---|---|
| b514f24d | 50 to 60 from 6010 | None |
| b8930cc6 | 80 to 90 from 7010 | None |

## Reverted fixes

`experiments/reverted-fixes/reverts.patch` undoes one fix for each value of the environment variable `REVERT`. The random runs are CI's seeds 200 to 319 of `--combine`, at 682fa63f. None fails without `REVERT`.

| `REVERT` | Bug | Failing seeds | One scenario that fails |
|---|---|---|---|
| `deletion` | [A deletion ignores the chunks of a changed document](../bugs/deletion-rereads-without-chunks.md) | 22 | |
| `recovery` | [A recovery drops healthy children](../bugs/recovery-drops-healthy-children.md) | 0 | `children_that_kept_their_majority_survive_an_interrupted_recovery_of_the_metadata` |
| `job` | [A cancelled merge reverts later writes](../bugs/restore-job-outlives-its-end.md) | 15 | `merge_that_is_cancelled_during_a_split_fences_the_children` |
| `lineage` | [A search ignores the token of a lost split](../bugs/search-ignores-token-of-lost-split.md) | 1 | `lost_positions_are_refused_although_their_shard_numbers_are_in_use_again` |
| `refusal` | [A shard with hung logs holds writes](../bugs/hung-majority-holds-writes.md) | 2 | `leader_whose_followers_hang_holds_no_write` |
| `false-overload` | Planted: a read that meets a fence ends as `overloaded` at its deadline | 9, one of them first by `FalseCause` | |
| `publication`, `merge-split` | The two bugs above | Not run | The tests in their files |
| `version-sync` | A node that lags behind the rise from version 3 refuses requests | Not run | `a_node_that_lags_behind_the_rise_from_version_3_refuses_no_request_for_its_version` |
| `search-version` | A search that began before an upgrade keeps the earlier rules | Not run | `a_search_that_began_before_the_upgrade_ranks_the_visible_chunks` |
| `missed-rise` | A recovery leaves metadata that missed the rise to 4 at version 3 | Not run | `test_metadata_that_missed_the_raise_of_the_version_and_a_reindex_keeps_the_new_shards[3]` |
| `split-fence` | A job's end does not first route to the children of a decided split | Not run | **None** of the two scenarios of merges during splits |

Two first versions caught nothing. The random merges isolated the node of the delayed write, which then could not resolve the job's name: 0 of 120 seeds with `job`. Losing only its large frames holds the write.
And a write that is held on its way to a parent never reaches a child, because its node resolves the job's name again. The scenario therefore sends it during the split.

## `verify`

| Arguments, with `--split --chunks --routing tenant --reindex` | Result |
|---|---|
| `--seed 11 --faults 10 --vector-type int8 --upgrade-from` 0.4.0 | No violation |
| `--seed 14 --rounds 3 --faults 15 --vector-type f16` | No violation |

## What the checks still accept

- The oracle knows periods, but no nodes. In the simulator, every cause counts as possible from the first fault on, so only the checks of single nodes, `cause` and `availability`, judge errors during faults.
- In `verify`, any slow request explains an `overloaded`, also the failed request itself. On a loaded machine, that is nearly always.
- `verify` has no small memory, sets no node busy, and has no deletions by text beside patches. Vectors are rounded only in the simulator, and only without reindexes.
- `availability` sums a bulk request's bytes over all shards, with 64 more for each line, although a full disk refuses only 4 KiB for one shard. It accepts that refusal during any fault of a node whose disk has been full in the run.
- `parent` skips the parents of a generation that a reindex has replaced, which nodes may delete at once.
- Random faults do not reach the rewrite of segments of version 3, or boolean queries.
- Seed 71100021 of `--split --reindex --chunks --upgrade --routing tenant` failed `cause` on another branch: a node that had just reconnected blamed the metadata group. It passes at 30a38f2a and b514f24d. A scenario found [a likely cause](../bugs/reconnected-node-reports-overload.md), which is fixed.
