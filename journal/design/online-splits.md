# Online splits

## Problem

A collection could gain shards only by a reindex, which copies all of it. Under `tenant` routing, a tenant that grew stayed in one shard.

## Protocol

The parent retires, and two new shards replace it. Ranges and descriptors therefore never change, and the fence of a reindex stops every path.

| Step | Log | Actor | Effect |
|---|---|---|---|
| `Begin` | Metadata | The API, or the leader of a shard above `max_shard_documents`, once the voters have the resources | Reserves two groups, and stops the parent's moves |
| Prepare | None | Each voter | Reserves disk space, and does the slow work while the parent serves |
| `Decide` or `Abort` | Metadata | The parent's leader | Fixes the cut and the children's numbers once a majority is prepared, or ends the split once none can be |
| `Split` | Parent, at index S | Its leader | Records the cut, both descriptors and the founding voters. Retires the parent, whose documents then stay unchanged |
| `Finish` | Metadata | Any replica that has applied S | Puts the children into the shard map. A node that knows of the decision routes to them without it |
| Derivation | None | Each founding disk | Checkpoints the parent, hard-links the files into each child's incoming directory, and installs them as a snapshot at S |
| `Release` | Metadata | Its leader, once each child has a majority | Ends the split. Reindexes and splits of the children wait for it |
| Deletion | None | Each node, once it has seen those majorities itself | Removes its replica of the parent |

Three pages have the invariants, and the differences at cluster version 4: [the admission](split-admission.md) up to `Decide`, [the handover](split-handover.md) until the children serve,
and [the removal of parents](split-parent-removal.md).

## Decisions

- **A child is derived when it opens.** Its first checkpoint is the parent's, unchanged. A replica that finds another shard's split record there deletes the rows outside its range.
  A restart and a fetched snapshot thus take the same path as the derivation.
- **The parent's leader chooses the cut, not `Begin`.** The leader has the documents, so no new peer message is needed. It samples 4,096 keys, and cuts between tenants if that leaves a quarter on each side.
- **Tokens need no index S.** Children inherit the `History`, so a parent's position is valid in them as it is. Translation only replaces the shard id. Feed cursors do the same.
- **Children inherit the idempotency table.** Asking the parent first would add a call to every keyed write. Bulk fingerprints cover the parent's lines, but results are also recorded by line number, which suffices.
- **A split parent answers `Dropped`, as a retired shard does.** The request then takes a newer map, from the metadata or from the collection's nodes.
- **Children keep the parent's replica ids.** These contain the recovery epoch, so children from before a forced recovery of the parent are superseded.
- **`Finish` does not wait for the children.** Safety needs only S to be committed. Children without a majority must be in the map, or no repair or forced recovery would reach them.
- **One unrouted split per collection, at version 4.** Ids are array indexes, and groups ascend with them.
- **`settings.shards` counts the live shards.** `founding_settings` keeps the count for descriptors and for the combined index.
- **Splits have no timer.** They run on changes of the metadata, and on the step that already updates the load meters. A run without splits thus keeps its simulator schedule.
- **A keyed split records its generation**, not its children, whose ids are unknown at `Begin`. A retry reads them from that generation's map, which the lineage keeps.
- **A backup keeps its finished exports across a split.** It follows the children that the export's error names. Restarting instead would starve the backup of a growing collection.
- **A split that the metadata has lost is repeated.** If a forced recovery keeps the parent's `Split` but neither `Begin` nor a child, the parent's leader reserves new groups, and a second `Split` replaces the first.
  Only the state machine's part of this has a test.
- **A child inherits a proof that its log is complete.** The parent samples the ticks at which it had every committed entry. Only a sample from before S is inherited: a later one says nothing about the child's entries.
- **The oracle does not need S.** An index belongs to the first ancestor that a token or a position shows to have reached it. Order, duplicate indexes and the atomicity of a request's lines are checked over all keys of
  that shard, as without splits. Only a write of unknown outcome between the parent's last visible index and S is checked within its child alone.
- **`bench --routing tenant` turns splits off** for a large corpus, because its checks assume a fixed shard map.

## What went wrong

- The first split's descriptors had the raised shard count. Under `hash` that is the modulus, so the children deleted their own documents. The HTTP test found it.
- `discard_files` truncated a file to free its space, which would have destroyed a sibling's hard link. Found by reading. It now [truncates nothing](../bugs/discard-truncates-shared-file.md).
- **Wrong rankings in half of all seeds.** An index counts revisions only if its collection has `min_combined_shards`. Children open with the founding count, but the combined index went by the live count,
  and so answered from rows that it never updated. The first guess, a fault of the oracle, was wrong. The fix left a new replica cold for 30 s, waiting for an index that was never built.
- **Wrong rankings in 1 of 120 seeds.** A node whose parent replica lagged behind its metadata added that parent to the new combined index, beside the children.
- **No child of an upgraded collection could open**, in 28 of 30 `--upgrade` seeds. A descriptor of version 3 has no range. A child's is now always of version 4.
- **Feed cursors of version 3 expired at a split.** Children inherit that history too, so the hash is now copied.
- **Children waited for a hung voter** before their first election, because the rollback guard took all voters for restarted. A pair that lost a disk just after S could not repair itself either. Both needed the inherited proof.
- **`export` failed after a split of shard 0** in a reindexed or recovered collection. It made a token of that shard's position in a feed cursor, which was 0. An independent tester, a model, found it.
  The command now takes a live shard, and release 0.3.0's still fails: giving the cursor the start of the children's epoch there did not help it.
- **`restore --merge` never finished** in such a collection, because it compared the epoch of a parent, which has no read index. The same tester found it.
- **One forced recovery did not suffice** if a survivor had `Split` in its log but had not applied it: the children were then derived with the lost voters. The metadata now gives such a split new groups (`Restart`),
  and the parent commits it again. Keeping the groups could have superseded children that have newer writes. The tester's script failed in 3 of 32 runs before, and in 0 of 40 after.
  A test with fixed delays hit the window in 1 of 40 runs and was not kept, so only the metadata's and the state machine's parts have tests.
- **A cut on a document's key** could leave a child with one key. The cut now lies midway between two keys.
- A purge did not wait for the files of the combined index that a split had replaced. The successor now shares its list of directories. Found by reading; no test covers it.
- A reindex copied the deleted versions that a child had inherited for its sibling's keys. Found by reading; no test covers it.
- `raftsearch reindex` and the Python client took a split just after the switch for a cancellation. They now compare the generation. No test covers it.

## Measurements

One run on 3 nodes and a Python client that shared 4 cores with compilers: one shard under `tenant` routing, with default settings, was loaded to 1,105,000 small documents (8 dimensions, 3 words).
Three clients alternated puts and searches meanwhile. The shard split by itself into 794,867 and 310,136 documents, with the cut at the edge of the large tenant. None of 4,399 requests failed.
One request of each client took 0.60 to 0.63 s, and the next slowest 51 ms. The target of 100 ms is missed: the pause includes the parent's checkpoint, and each child reads every id when it opens.

The tester's one run split 1.1M documents at 600 searches/s, with 1 of 5 cores busy and a load average of 50. Within 4 s, 728 requests got `overloaded` and one `shards_unreachable`. The longest write took 1,188 ms.
So the target that no request fails is missed too.
Its two splits of 700,000 documents at that rate failed no request, with longest searches of 475 and 860 ms. During a bulk load of 1.4M documents, no request finished for 17 s at the split.

## Planted mistakes

`experiments/planted-split-mistakes/` has a patch in which the environment variable `MISTAKE` selects one. The first protocol's 200 random seeds caught the numbers 1, 2, 3 and 11 often, 8 and 12 twice each, and no other.
Now each fails a test of CI that passes without it:

| | Mistake | One test that fails |
|---|---|---|
| 1 | The parent applies writes after S | `children_divide_the_documents_that_the_parent_had_at_its_split` |
| 2 | A child keeps its sibling's rows | The same |
| 3 | A child inherits no idempotency keys | `shard_serves_without_a_metadata_majority_from_each_step_of_its_split` |
| 4 | Votes ignore a `Split` entry in the log's tail | `unapplied_split_counts_as_a_write_of_every_key`, which checks only the entry's classification |
| 5 | No directory sync after linking | `links_of_a_child_survive_a_power_loss_before_it_opens` |
| 6 | A new disk of a founding node derives the children | `new_disk_of_a_founding_node_does_not_take_over_its_replica_of_a_child` |
| 7 | A parent is deleted before its children have a majority | `parent_stays_until_its_children_have_a_majority` |
| 8 | A forced recovery ignores the splits that its metadata lacks | `children_that_kept_their_majority_survive_an_interrupted_recovery_of_the_metadata` |
| 9 | A purge does not wait for the deletion of parents | `purge_waits_for_the_parent_of_a_node_that_lacks_the_children` |
| 10 | A node refuses the token of a child that it does not know, without asking | `node_that_missed_two_splits_follows_them_without_a_metadata_majority` |
| 11 | A feed cursor restarts in the children | `seeds_160_to_175_keep_every_promise_during_splits` |
| 12 | The parent answers a get after S | `parent_answers_no_get_after_its_split` |

## What remains

Verification:

1. The checks of automatic splits in the simulator cover only the versions of documents that are written once. The full history is checked only across requested splits.
2. The oracle's changes need an independent review.
3. No test has limited API keys, imports or `empty_at` across a split.
4. Not measured: the pause at 70% load, a suddenly busy tenant, and loading without hints.
5. Under `--split --chunks`, seed 413 gets `overloaded` instead of `no_quorum` after a hung log, also from a shard that was never split. Its limit of 2 KiB of unapplied entries is the likely cause; this was not confirmed.

Paths that refuse:

6. At version 4, the range needs the metadata majority between `Split` and a node's learning of `Finish`.
7. A forced recovery uses an ancestor's documents only on request. See [its rule](../bugs/rule-recovery-of-splits.md).
8. A split during a reindex or restore is a 409. A reindex before `Release` is a 429.

Not built:

9. Splits by load, the console's splits in progress, and a CLI command.
10. Below version 5, the [removal of a parent](split-parent-removal.md).
11. Cancelling a split on request.
12. An incremental first backup of a child.
